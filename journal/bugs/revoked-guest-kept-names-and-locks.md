# A revoked guest kept names and locks

**Found by** an outside test of sharing. 0.5.0 has it.

**Symptom.** While a guest's process lived, the owner could not use the name of its new file, remove the folder, or take its lock.

**Cause.** A holder that answers a recall keeps its claim, and no claim knew of its grant.

**Fix.** A claim on a name or a directory stores its grant, and is revoked unasked once that has ended. A lock is asked for by a file's serial alone, and one claim serves all of a mount's paths. So the mount checks its holders' paths before it refuses a recall, and fences those that have none.

**A regression,** which the check of the fix found, is mended. A mount went on using a directory's occupancy from a dead share for new files by a live one. Taking another whenever the grant differed was not enough: with two live shares, losing the one that was used last freed the folder of a file that was open through the other. Each grant now has its own occupancy.

**Cost.** A holder whose lock is taken is fenced everywhere, as a silent one is, since the lock may guard other files. A refused recall of a user's lock may cost its holder one call. A mount of 0.5.0 keeps its locks, and a client that is written to do so can still lock any serial that it knows.

**Test.** `test_a_guests_lock_ends` and the four after it in `tests/system/test_grants.py`.
