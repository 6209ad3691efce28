# A renewal leaves a thief's jobs running

**Found by** reading the project's own known issues and limits.

**Symptom.** Jobs that were queued with a leaked login go on after `wick user renew`, and the user's root is not revoked. Nor does revoking a directory end the
capabilities that somebody has noted below it.

**Cause.** A thief's jobs have the same pass as the user's, and hold the same root.

**Fix.** None yet. These were weighed, and none was built.

| Option | Why not |
| --- | --- |
| End the jobs, and revoke the root | That is `wick user remove` and `wick user add`. A login that was merely lost would cost its user a night's frames |
| Tell the jobs apart by where they came from | A thief can use the user's own machine |
| Revoke all that is below a directory | A file has one generation, so its names in other users' folders and in sealed trees would die too |

**Test.** `test_a_thiefs_job_ends` in `tests/system/test_renewed_logins.py`, which is expected to fail.
