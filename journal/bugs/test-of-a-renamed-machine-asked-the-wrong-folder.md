# The test of a renamed machine failed once the new servers led groups

**Found by** CI, under the sanitizers. It then failed in over half of 176 runs on a busy machine.

**Symptom.** `wick status --wait` said that `locate` had no leader, although it had one.

**Cause.** The test joined two servers from folders of their own to a cluster of `wick up`. In that cluster's folder,
`wick status` asks only the folder's own nodes, so it was whole only until leaders moved to the new servers.

**Fix.** The test asks from a joined server's folder, which sees them all. The command has
[a fix of its own](status-misses-servers-of-other-folders.md).

**Cost.** None.

**Test.** `tests/system/test_shared_machines.py`.
