# Jobs read a server's further disks

**Found by** the independent check of recovery, upgrade and authority in release 0.3.0.

**Symptom.** On a machine that is both server and processor, a job read other users' files from a disk below `jobs_see`.

**Cause.** The sandbox hid the cluster's folder and three kinds of link from it, but did not read `disks.toml`.

**Fix.** It hides every listed disk, and whatever a node's folder or data folder links to. A change of a list makes a new root for later jobs. Running
jobs keep theirs, so `wick disk add` refuses a disk that they can see while the folder's processor runs.

**Cost.** Two more `statx` calls when a job starts. A malformed `disks.toml` stops that folder's processor from starting jobs.

**Test.** `test_a_servers_further_disks_are_hidden` in `tests/system/test_sandbox.py`.
