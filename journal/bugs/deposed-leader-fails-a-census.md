# A deposed leader failed a census

**Found by** reading the fix for [submissions](submit-fails-at-a-deposed-leader.md), and then shown in the simulator.

**Symptom.** A call of `wick fsck` that met a leader just as that was cut off failed with "the servers of locate did not answer in time", although the group had a successor.

**Cause.** The leader could not have the pass checked, and gave that silence as its answer. Calls for jobs' profiles did the same.

**Fix.** Both use `check_pass`, which answers `busy`, so the caller goes on to the successor.

**Cost.** None.

**Test.** `CutOffLeader.NorACensus`. The profiles, which are only hints, have none of their own.
