# Another machine read old bytes after a `close`, while the writer's mount was busy

**Found by** the independent check of the mount in release 0.3.0.

**Symptom.** While several programs saved on one workstation, another machine's read just after a `close` gave the old version: 7% of reads on two cores.

**Cause.** A reader's question makes the mount read Linux's queue, and wait for the releases in hand. A release counts as in hand only once its thread has run, and
`Releases::drain` let other threads run only if it had itself read a request. If the loop had read the release in the same turn as the question, the queue was empty
and the thread had not begun.

**Fix.** `drain` always lets the ready threads run. Unlocks use the same barrier, so that mends them too.

**Cost.** One turn of the loop for each question.

**Test.** `tests/mount/releases_test.cc` stages the order, and `tests/system/test_mount_busy_closes.py` runs the programs.
