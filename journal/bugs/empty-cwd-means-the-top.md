# An empty `--cwd` started a job at the top of the name space

**Found by** the independent check of the operator's tools.

**Symptom.** `--cwd "$UNSET"` ran the command in `/`.

**Cause.** The empty text was taken for a relative path.

**Fix.** The option refuses it, as other targets do.

**Cost.** None.

**Test.** `test_a_job_cannot_start_in_an_empty_target` in `test_names.py`.
