# A processor that is not root never learned a job's present folder

**Found by** the independent check of the clients.

**Symptom.** There, `..` out of a moved folder still led to its old parent. And `find . -delete` inside a link gave `EPERM`.

**Cause.** The job's mount belongs to the job's user namespace. For a process outside it, `statx` succeeds, but gives only the device. The mount's tests all ran as root.

**Fix.** The number is then read from the `fdinfo` of an `O_PATH` descriptor.

**Cost.** Two more opens in `/proc` for each such look.

**Test.** `tests/system/test_plain_users_jobs.py`.
