# A test made its change too late for it to be in doubt

**Found by:** CI, under AddressSanitizer.

**Symptom.** A test cut off the servers' answers, made a change, and expected `ETIMEDOUT`. It got `EIO`.

**Cause.** The test's order of events was not staged. A mount that has found its servers silent sends no change, and says so with `EIO`.
With a delay of 0 to 0.3 s after the cut, the call gave `ETIMEDOUT` and took effect. With 0.6, 1 and 3 s, it gave `EIO` and had none. Both answers are true.
Under load, the sanitized `wick fault` can take that long to exit.

**Fix.** The program makes changes without a break from before the cut, so that the first to fail has been sent. The assertion is the same.
`test_one_whose_answer_is_lost_gives_etimedout` had the same race, and has the same remedy.

**Cost.** None.

**Test.** `tests/system/test_mount_lock_files.py` and `tests/system/test_mount_paths.py`.

**Wrong guesses.** Stopping the mount until the call was waiting did not stage it. After a stop of a second, that still gave `EIO`.
