# An outage as a task ended dropped its output

**Found by** the independent check of the fixes for declared outputs.

**Symptom.** The servers were paused for over 30 s as a task ended. It failed with 125, and its new frame was only in the history. A file that it
had moved onto its output was left with no name.

**Cause.** The outputs' commit waits 10 minutes, but the new checks before it, of the output's folder and version, gave up after 30 s. Giving a moved
input its name back gave up after 10 s.

**Fix.** All of them wait as long as the commit.

**Cost.** Such a task keeps its slot for up to 10 minutes at each of those steps, while the servers are away.

**Test.** `OutageAtTheEnd` in `tests/system/test_moved_outputs.py`.

**Wrong guesses.** Raising the mount's timeout earlier would also lengthen the wait for another machine's lock, which should end after 30 s.
