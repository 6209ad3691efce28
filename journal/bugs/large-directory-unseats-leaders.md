# Sealing a large directory, or listing an emptied one, unseated every leader

**Found by** the independent check of the servers' core, and that under stress.

**Symptom.** With millions of names, one call held a server's loop for seconds, and was then repeated on each new
leader.

**Cause.** The check before sealing read the whole directory in one turn, and a scan stepped over all erased keys on the
loop.

**Fix.** Searches go a page in each turn. A scan that meets many erased keys leaves the loop, and a listing ends by the
directory's count.

**Cost.** None.

**Test.** `SealingALargeDirectoryTakesManyShortTurns` in `tests/directory/stalls_test.cc`, and
`ErasedKeysLeaveTheLoopAndAreSoonDropped` in `tests/platform/disk_test.cc`.
