# The mount says `EIO` both for a failure and for an unknown outcome

**Found by** the outside check of release 0.1.0.

**Symptom.** A program cannot tell that a change certainly was not made.

**Cause.** Every failure to reach the servers maps to one number.

**Open.** `ETIMEDOUT` for `timeout` and `unavailable` was tried, and undone. It mends the expected failure, but fails
`test_a_cut_off_mount_fails_by_its_deadline_and_heals`. That test holds the mount to the manual of 0.1.0, which promises `EIO`
for every call in an outage, so a program that tries again on `EIO` would now stop.

No narrower change helps. Most changes fail in Linux's lookup before them, which does not say what call it serves, so `mkdir`
cannot get a number without `stat`. The fault checks accept only `EIO` from changes too. A new number for the unknown outcome
instead would make today's programs take it for a definite failure. Taking `EIO` as "may have happened" is always safe.

**Cost.** None.

**Test.** An expected failure in `tests/system/test_mount_paths.py`.
