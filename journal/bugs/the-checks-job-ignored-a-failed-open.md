# The check's job ignored a failed open

**Symptom.** One run of `system.promises`, on a starved machine, said "a job succeeded, but its output is None".

**Cause.** All the servers were without power for 32 s, which is longer than a job's mount waits. The job ran `echo 1 > out; echo 1`. If an open gives `EIO`, the shell complains, goes on, and exits with 0,
as it does on any disk. The record had no standard error, so this was staged: after an outage of 33 s the job said "cannot create out: Input/output error", and had the same status, output and files.

**Fix.** The job exits if that open fails. It still ignores a failed write or close, so the rule still demands that Wick fail a task whose file was not saved.
