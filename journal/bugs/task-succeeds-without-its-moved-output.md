# A task succeeded although its output's folder had been moved away

**Found by** the independent check of jobs.

**Symptom.** A task had written `out/f` when another machine ran `mv out out.v1; mkdir out`. The status was 0, `out/f` did not exist, and the
new file replaced the one that had been put aside. Release 0.1.0 failed the task.

**Cause.** A held output's path came from the mount's own inodes, which do not hear of another machine's rename.

**Fix.** Before the outputs are judged, each one's path is followed afresh. If it no longer leads to the draft's folder, the task fails, and the
draft goes into the history.

**Cost.** A lookup, mostly cached, for each folder on the way to an output.

**Test.** `test_a_task_fails_if_another_machine_moves_its_outputs_folder` in `tests/system/test_output_races.py`.
