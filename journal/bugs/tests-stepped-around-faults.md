# Two tests stepped around a fault

**Found by** the independent list of promises.

**Symptom.** A test slept for half a second before it compared two mounts. The outside check's disks were tripled after they
had filled.

**Cause.** A file that two threads closed together used to be published only at its release. Space comes back late after a
start, and not at all while a name group is down.

**Fix.** The sleep is gone, since a close now leaves a pending version that every lookup asks about. The disks stay as they
are, because the load itself needs them. It keeps each removed file for 85 s, by its retention and the grace for open files. One crew on five
servers had 933 MiB on one disk within four minutes, and one on three servers 983 MiB in the short run. A server keeps an eighth free, so 1 GiB
would fill with no fault in Wick. Under a steady churn with no faults, three servers' folders stayed between 420 and 540 MiB for half an hour. `Space.ErasingGoesOnWhileServersKeepRestarting`
checks directly that space comes back under restarts, and a long run checks that the disks level off.

**Cost.** None.

**Test.** `test_random_changes_from_both_sides` in `tests/system/test_mount_races.py`.
