# The check's job ignored a failed open

**Symptom.** One run of `system.promises`, on a starved machine, said "a job succeeded, but its output is None".

**Cause.** All the servers were without power for 32 s, which is longer than a job's mount waits. The job ran `echo 1 > out; echo 1`. If an open gives `EIO`, the shell complains, goes on, and exits with 0,
as it does on any disk. The record had no standard error, so this was staged: after an outage of 33 s the job said "cannot create out: Input/output error", and had the same status, output and files.

**Fix.** At first the job was made to exit if that open failed. That was wrong, since the check had found a real bug. A job's mount now [waits out an outage](../jobs-wait-out-outages.md), and the job is as it was.
