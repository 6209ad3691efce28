# A lost holder's mapped stores were published, or dropped

**Found by** the independent check of locks in release 0.3.0.

**Symptom.** Stores were published under the next holder's lock if Linux wrote them back by itself, or if the holder closed the lock first. If the holder unmapped them, they reached no history.

**Cause.** The fence marked only drafts that had changed already, and judged pages by the thread that sent them.

**Fix.** Pages are judged by their file, and are never refused. Those of a file that a lost holder could have mapped go into the history. Closing the lock has Linux send them before the fence ends.

**Cost.** Another process on that machine that maps the same file fails too, until the lost holder has closed its lock.

**Test.** `tests/system/test_mount_lock_heirs.py`.
