# A close succeeds, and the old version stays

**Found by** the outside check of release 0.3.0, by reading the code and staging the case. Random faults had never met it.

**Symptom.** A program held a lock and closed another file. The servers took the pending version, but their reply was held up for over 2 s, and another
machine took the lock. Ten of twelve such closes returned 0 and left the old version. The bytes were only in the history.

**Cause.** The loss of a lock spoils every draft that is still being changed, and a draft counts as that until its save is answered. The close then reported
the save's success, and the release, which can tell nobody, heeded the loss. A closed file with edits under range locks could end the same way.

**Fix.** A close reports any loss that is heard before it returns, and a close that has succeeded stands. A closed file's edits are only kept from being
merged into the next holder's version.

**Test.** `test_a_close_that_succeeds_stands_although_its_lock_was_lost_before_the_reply`.
