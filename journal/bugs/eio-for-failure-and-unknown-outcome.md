# The mount says `EIO` both for a failure and for an unknown outcome

**Found by** the outside check of release 0.1.0.

**Symptom.** A program cannot tell that a change certainly was not made.

**Cause.** Every failure to reach the servers mapped to one number.

**Fix.** An unknown outcome is `ETIMEDOUT`. So is any silence in a `close`, `fsync` or unlock, since a log is saved again later, and the servers may name the version of an earlier close.

**Wrong guess.** The first attempt gave `ETIMEDOUT` to the definite failures. That changed every `stat` in an outage, and left `EIO` with two meanings, since a lost lock gives it too.

**Cost.** A program that tries again on `EIO` must do so on `ETIMEDOUT` too.

**Test.** The two tests of these numbers in `tests/system/test_mount_paths.py`. The outside check now holds a save, removal or rename that gave `EIO` to have had no effect.
