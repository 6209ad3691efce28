# A long outage failed tasks that only computed meanwhile

**Found by** the independent check of release 0.3.0.

**Symptom.** All servers were down for 80 s, just after some tasks had closed their files. The tasks ended well afterwards, and failed as `not_saved`.

**Cause.** A batch had the ordinary timeout, although nobody was waiting for it.

**Fix.** Its time runs only while somebody waits: the timeout for a program's call, and 10 minutes for the task's output or end. It stays one call, so it cannot take effect twice. Its uploads are tried again for as long.

**Cost.** A task that ends, or is killed, while its group is out of reach keeps its slot for up to 10 minutes.

**Test.** `tests/system/test_long_outage.py`.
