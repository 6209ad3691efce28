# An unlock in an outage ended another program's log

**Found by** the independent check of the clients.

**Symptom.** After a cut of 5 s, a program with no lock got `EIO` from its log for good, and its lines went into the history.

**Cause.** An unlock publishes every open log, since any may have lines from the holder's children. It did so as `fsync` does,
and on the holder's thread. So a timeout, or the holder's fence, spoiled them all.

**Fix.** Only the logs of the holder and its living children are treated so. The others are saved on another thread, as growing
logs are, and an outage only puts that off. The unlock still gets the error.

**Cost.** A line from a child that has ended may appear after an unlock that failed, if another process has that log open.

**Test.** `tests/system/test_mount_lock_files.py`.
