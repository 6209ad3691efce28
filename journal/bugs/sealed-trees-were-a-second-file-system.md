# In a job, a sealed tree broke the rules of the rest of the name space

**Found by** the independent check of release 0.3.0.

**Symptom.**

- A task that had read its declared output through a symlink into a sealed tree replaced a later save, with status 0.
- `nftw` and `fts`, told to stay on one file system, skipped the tree and succeeded. A first `fts` walk could end with `ENOENT`.
- `flock` failed in a tree that had two names.
- An `fcntl` lock there was unseen by other machines.
- `mktemp` through a symlink in the tree gave `ESTALE`.
- An `ls` beside a replaced tree lost the task.
- Under faults, readers were lost because their processor had heard late of a revocation.

**Cause.** A processor bound sealed trees into its jobs from a FUSE connection of their own. That had its own device number, and got no opens.

**Fix.** [That connection is deleted](../sealed-trees.md#why-it-was-deleted), so a job has one mount.

**Cost.** By the figures from when it was built, a warm import of four large Python packages from a sealed tree takes about 1.1 s instead of 0.75.

**Test.** `tests/system/test_sealed_trees.py`. Its tests of shared pages went with the mechanism. The outside check no longer excuses a job that is lost to a
change of a sealed tree.
