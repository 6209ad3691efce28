# Jobs see the cluster's secret through a symlink

**Found by** the outside check of release 0.1.0.

**Symptom.** If `/opt` or a `jobs_see` path was a symlink or a bind mount, jobs could read a cluster's folder that lay
under it.

**Cause.** The folder was hidden by its path, and had others.

**Fix.** It is known by its place in its file system, and covered in every mount that shows that. A second search by
inode number checks the result, and the processor runs no job if that finds it.

**Cost.** None.

**Test.** `test_the_cluster_is_hidden_under_every_path_that_leads_to_it` in tests/system/test_sandbox.py.
