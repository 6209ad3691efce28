# A lost attempt went on saving through a login of its own

**Found by** the independent check of jobs. 0.3.0 has it too.

**Symptom.** A job with `--network` saved with `wick put` or a library, as every C++ service does. Its processor was paused, its retry saved a result, and the first attempt then replaced that.
Such a service's retry also waited for the lost attempt's handlers for as long as the pause lasted, which 0.3.0 did not.

**Cause.** Only the processor's own client for the job carried the attempt's fence.

**Fix.** The processor puts the fence in `WICK_FENCE`, and a client takes it if its login is for the same cluster. The variable is no part of what makes a retry the same command.

**Two regressions,** which the independent check of the fix found, are mended. A newer instance of a service in the same attempt no longer waited for the older one's handlers,
and so lost an update: the servers skipped the wait for any instance of the same job. They now compare the fences too. And a process that was spawned with its parent's environment ended with the parent's attempt.
A further check found that a job which a service submitted with its own environment passed for that service's retry, by `WICK_SERVICE_JOB`. Neither variable is inherited now.
It also showed what is still open: the servers keep one report for each port, so a lost attempt's can hide that of a live instance. That took a reload while the lost handler still ran, and showed on 3 to 5 ports of 48.

**Cost.** Such a service needs the run group in order to take its port, as one behind the gateway does. A program that clears its environment, or is linked with an earlier release, is not fenced. Its calls to the queue and to services, and the hidden report, were [mended in 0.5.0](../replacing-an-instance.md).

**Test.** `tests/system/test_own_logins.py`.
