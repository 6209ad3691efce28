# Frames that appended to one declared output failed

**Found by** the independent check of the operator's tools.

**Symptom.** With `--output all.log` and `echo {frame} >> all.log`, all but the first of the tasks that overlapped failed.

**Cause.** Outputs are named together in one step, which had one try and could not merge.

**Fix.** If that step loses a race, the outputs that were only appended to are moved onto the present versions, and it is tried
again.

**Cost.** Such outputs do not share a commit with the job's last batch.

**Test.** `tests/system/test_shared_outputs.py`.

**Wrong guesses.** The first fix lost lines, as the independent check of the clients found. An early upload of the draft could end
after the draft had been moved, and was then named over the newer version. An upload is now kept only for the draft that it is of.
It also merged lines that were written under a lock, whose holder had not seen the others'. A task that has taken any lock now
fails instead, as all did before.
