# Four tests ran on a network at the edge of a leader's lease

**Found by** running `test_mount_behind` six at a time, at a load of 90.

**Symptom.** In four runs of 24, a listing gave `EIO` or the job was lost, before the close that was under test.

**Cause.** The tests delayed each packet by 100 ms, only to make a short window longer. That is a round trip of 200 ms. [Allowing for slewed clocks](slewed-clock-shows-an-old-name.md)
had cut a leader's lease from 245 to 211 ms, so each heartbeat now left 11 ms in which to answer. The limits say that servers so far apart answer nothing.

| `wick ls` for 45 s | 0.3.0 | 0.4.0 |
| --- | --- | --- |
| A round trip of 160 ms | 35 calls, none failed | 40, none |
| 200 ms, three runs | 26 to 31, none | 10 to 13, and one in each |

**Fix.** The delay is 60 ms, in those two tests and in two of `test_walks`. All four then passed 36 runs.

An independent check took out both safeguards of a close, and the two tests of the mount then failed in 5 and 6 runs of 6. Neither notices the loss of the call in `Drafts::moved` alone, as before.
It called the change as strict, but found it arguable that the tests were wrong, since 0.3.0 did work at that round trip. The shorter lease is a cost of a fix, and is now in the changelog.

**Cost.** None.

**Test.** Those four.

**Wrong guesses.** That a bypass was being taken, which would double the delay. The same tests' order of close and rename had just been restored, and was blamed first.
