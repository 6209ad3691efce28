# A lock that nobody else wanted was lost in an outage

**Found by** the independent check of the mount and jobs.

**Symptom.** An idle holder was fenced because another program's `mkdir` had timed out.

**Cause.** A change with an unknown outcome may yet take effect, so it must be fenced before the lock goes to another. That
was done at once.

**Fix.** The change is fenced, and not the lock. Each change under a lock carries a random mark. Before a range that was given
up is taken again, the holder has every group refuse the marks of its changes in doubt.

**Cost.** That lock call waits for a commit in every name group, which keeps a small key for good.

**Test.** `tests/system/test_mount_lock_files.py` and `tests/directory/locks_test.cc`.

**Wrong guesses.** Two fixes only put the revocation off, until somebody asked or until a part had been given up. SQLite gives
up parts all the time, so the independent check of the clients still saw it die of SIGBUS long after the outage.
