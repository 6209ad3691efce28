# In a folder of `wick up`, the status missed servers that had joined from other folders

**Found by** CI, in [the test of a renamed machine](test-of-a-renamed-machine-asked-the-wrong-folder.md).

**Symptom.** `wick status` said that the groups which such a server led had no leader, and `--wait` timed out.

**Cause.** In such a folder, only the folder's own nodes were asked.

**Fix.** If a group has a member that is not in the folder, the roster is read and its servers are asked too.

**Cost.** Only such a cluster is asked twice. There, `--wait` and `wick node restart` now wait for the joined servers too.

**Test.** `tests/system/test_status.py`.
