# A lookup that the mount's own save overtakes makes an edit fail

**Found by** repeated runs of the whole suite, once, in `test_they_do_in_a_job_while_another_machine_touches_the_files`.

**Symptom.** Several processes of one job edited a file, which another machine only touched. A `close` gave `ESTALE`, and the job failed with
"another machine changed it while it was being edited here".

**Cause.** A lookup may fetch the whole directory and what is below it, and its answer then waits until every change to any of those names has
been acknowledged. A save of one name does not wait for the others. So the answer could bring the version from before the mount's own save. That
got a second inode, and an edit of it conflicted with the save. The run that failed left no trace of its lookups, so this is the only cause
found that gives its symptom.

**Fix.** A save tells the lookups of its name that are under way, and one that then gets an older version asks again.

**Cost.** One more call for such a lookup.

**Test.** `test_a_lookup_that_a_save_overtakes_starts_no_edit_of_the_old_version` in tests/system/test_mount_one_draft.py.

**Wrong guesses.** Loss, jitter, and pauses of the processor, the servers, the writers and the other mounts did not show it in about 700 runs
of the workload. Delaying lookups' answers inside the mount did.
