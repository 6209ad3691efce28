# The test of a lock's turns raced its first waiter's start

**Found by** reading the tests for races. It has not been seen in CI.

**Symptom.** With the first waiter's Python held up for 2 s at its start, `test_a_wait_ends_with_a_signal_or_in_its_turn` hung.

**Cause.** The test took 0.3 s of silence to mean that the waiter had asked for the lock. The second waiter then asked first, and rightly got it.

**Fix.** The test waits until each waiter has opened the file and sleeps in its request to the mount. Its checks are unchanged.

**Cost.** None.

**Test.** That one, in tests/system/test_mount_locks.py. It passes with the same delay.
