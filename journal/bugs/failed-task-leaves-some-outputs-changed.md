# A failed task leaves some of its outputs changed

**Found by** the independent check of jobs in release 0.3.0.

**Symptom.** A task with 600 databases and their journals was refused its commit, yet 89 had changed.

**Cause.** A step took 1,024 names. The 1,000 outputs fitted, but not with their journals, and the rest went first.

**Fix.** The outputs are always one step, which takes 3,072 names. More are refused before anything changes.

**Cost.** A gate, since a transaction holds more names of one directory. Until an upgrade is complete, such a task may fail.

**Test.** `test_the_most_outputs_change_in_one_step_with_their_journals` in `tests/system/test_output_paths.py`
