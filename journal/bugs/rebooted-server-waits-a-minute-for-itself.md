# A rebooted server waited a minute for its own last run

**Found by** the independent check of restarts in release 0.3.0, which gave each boot a new network namespace and `/dev/shm`.

**Symptom.** After a clean reboot a server took no part for 60 s. With another down, nothing was served meanwhile.

**Cause.** A server gave as its progress no more than its witness files knew. A reboot leaves only the one on disk, which lags by up to a second. Its last run, in another place, then looked like a copy with later data.
The simulator's reboots had kept the place.

**Fix.** It gives the progress of the last frame that its log has synced.

**Cost.** None.

**Test.** `Reboots.AServerDoesNotWaitForItsOwnLastRun`. Every reboot in `restarts_test.cc` changes the place.
