# In an outage, the `close` of a log takes three timeouts

**Found by** the independent check of cut links in release 0.3.0.

**Symptom.** It took 88 s at a timeout of 30 s.

**Cause.** The log's periodic save held the inode's turn for one timeout, and a second one had queued behind it. The close then
began a third.

**Fix.** A log has only one periodic save at a time. A `close` or `fsync` that has waited behind it first asks the servers with
the time that it has left.

**Cost.** One lookup in a call that has waited for over a second.

**Test.** `test_a_close_does_not_wait_out_one_timeout_after_another` in `tests/system/test_mount_unheard_saves.py`.
