# Lateness, or trouble that all had, was taken for one machine's death

**Found by** outside tests of full links and of cut-off servers.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A holder that answered in 0.9 s lost its lock | Each recall was abandoned after 500 ms | Recalls overlap, and an answer to any of the last 2 s counts |
| Idle services were killed while the servers' links were full | One call of over 400 ms marked their processor as cut off | Late answers count there too. A service moves only once another processor has done promptly what its own cannot |
| `wick top` on a cut-off server lost every task | Any call showed the queue that it was not isolated | A look from a server's machine never does. If several machines are silent, only a processor's call or a wait for a job does, from a machine without a server |

The first form of the second fix moved services just as a common trouble ended, whenever another processor recovered first. So one whose trouble was shared gets its whole time again.

**Cost.** A service that is cut off from one leader moves up to 0.5 s later. Winning that back by asking at once moved a sound one on 1 seed of 12. If a pool has several processors and all die, and the only callers are on the servers or only look, its tasks stay `running` until a processor is heard.
The servers cannot tell that from being cut off, so they wait.

**Tests.** `tests/run/outages_test.cc`, and `AHolderWhoseAnswersAreLateKeepsItsLock` in `tests/directory/locks_test.cc`.
