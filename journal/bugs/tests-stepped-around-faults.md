# Two tests stepped around a fault

**Found by** the independent list of promises.

**Symptom.** A test slept for half a second before it compared two mounts. The outside check's disks were tripled after they
had filled.

**Cause.** A file that two threads closed together used to be published only at its release. Space comes back late after a
start, and not at all while a name group is down.

**Fix.** The sleep is gone, since a close now leaves a pending version that every lookup asks about. The disks stay as they
are, for as long as that delay in giving space back is a known issue.

**Cost.** None.

**Test.** `test_random_changes_from_both_sides` in `tests/system/test_mount_races.py`.
