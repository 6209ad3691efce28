# A job and a workstation deadlocked over one name

**Found by** the independent check of the mount.

**Symptom.** With no fault, calls on both machines waited for 30 s, and the job failed. The job had created the name with `O_EXCL`, and the
workstation wrote it too.

**Cause.** The job's batch recalled the workstation's pending version, whose holder waited for its release. That release recalled the job's
reservation, whose holder waited for the batch.

**Fix.** Naming a pending version recalls no reservation, unless it needs the name to be free. The job has told nobody of its file yet, so
that can come second.

**Cost.** None.

**Test.** `tests/directory/claims_test.cc`.
