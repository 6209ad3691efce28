# In an outage, the `close` of a log takes three timeouts

**Found by** the independent check of cut links in release 0.3.0.

**Symptom.** It took 88 s at a timeout of 30 s.

**Cause.** The log's periodic save held the inode's turn for one timeout, and a second one had queued behind it. The close then
began a third.

**Fix.** A log has only one periodic save at a time. A `close` or `fsync` that has waited behind it first asks the servers with
the time that it has left.
Any other file's close took a second timeout to give its name back, which it now does in the background.

**Cost.** One lookup in a call that has waited for over a second.

**Test.** `tests/system/test_mount_close_timeouts.py`.
