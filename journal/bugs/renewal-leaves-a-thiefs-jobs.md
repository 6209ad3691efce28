# A renewal left a thief's jobs running, and the root unrevoked

**Found by** the project's own list of known issues.

**Symptom.** After `wick user renew`, a job that a thief had queued went on with all the user's authority. Spawned processes did end.

**Cause.** The renewal was built to keep the user's queue, and a thief's jobs look like any other.

**Fix.** It now ends all that ran under the old login, and revokes the root, as a removal does. `--keep-jobs` is for a login that was only lost. The command
revokes the new passes once, which ends the jobs of all earlier ones, so it also works against servers of 0.3.0.

**Left open.** Capabilities that were noted below a revoked directory go on working. Such a one is bit for bit that in a colleague's link, a hard link, a sealed
copy or the history, so revoking the whole tree would end those too, and a sealed copy cannot be mended. To tell them apart, a capability would have to carry
the generation of every directory above it, for which its 44 bytes have no room. `test_what_a_thief_has_noted_below_the_root_ends` is expected to fail.

**Cost.** A plain renewal gives up the user's queue, and others' links to the root.

**Test.** `test_a_thiefs_jobs_and_root_end`, in `tests/system/test_renewed_logins.py`.
