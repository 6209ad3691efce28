# A left-out server went on leading the groups in which it alone voted

**Found by** the independent check of the fix for a left-out majority.

**Symptom.** After a recovery from one or two servers, a second recovery that left those out reached them, and they still acknowledged changes.

**Cause.** A server that knew of a later era only stopped listening to the others. An only voter needs nobody's messages.

**Fix.** Its members step down at once, and stand in no election until it has entered an era. That holds after a restart too.

Refusing calls alone was rejected. The member would still have named itself as the leader to callers, and added an entry to its log at each start.

**Cost.** A lone server that hears of a later era waits for that era's leaders, as three always did.

**Test.** `test_a_lone_heir_stops_when_it_is_left_out_in_turn` in `tests/system/test_left_out.py`.
