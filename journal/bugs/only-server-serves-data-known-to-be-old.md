# A cluster's only server serves data that it knows to be old

**Found by** reading the rules of recovery.

**Symptom.** The server was started on an earlier copy of its data. It logged that the data was old, and served it.

**Cause.** An only voter has nobody to ask, so it recovered as soon as it was made, before its witness was consulted. Nor did it need to be trusted.

**Fix.** The witness is consulted first. An only voter that is not trusted, because its disk is old or its log was damaged, waits and says so,
until the operator accepts its data.

**Cost.** Such a server no longer starts unaided.

**Test.** `OneServer` in `tests/system/test_old_disks.py`.
