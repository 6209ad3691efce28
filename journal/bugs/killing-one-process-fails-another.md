# In an outage, killing one process fails others' calls

**Found by** the outside check of release 0.1.0, and by CI for calls on other mounts.

**Symptom.** Every waiting call of the mount got `EIO`, long before its timeout. A change among them could still take effect.

**Cause.** Linux queues a process for a folder's lock where no signal reaches it, and does not say which lock. To let it die, the mount failed all calls that might hold one.

**Fix.** That is deleted. The killed process runs none of its code again, and ends when the call before it does.

**Wrong guess.** That `ESTALE` would make Linux repeat the other call unseen. It repeats only once, and never a listing, and a change that has been sent must not be repeated.

**Cost.** Such a process can take the whole timeout to go, where it took 2 s.

**Test.** `test_killing_one_process_in_an_outage_fails_no_other` in `tests/system/test_mount_paths.py`.
