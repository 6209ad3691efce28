# A revocation failed saves by paths that still worked

**Found by** an outside test of sharing. 0.5.0 has it.

**Symptom.** One revocation in three failed the owner's own jobs in that folder. And a file that was open through a revoked share could not be used through another share, or after the folder had been shared again.

**Cause.** Only a single save looked for a folder's new capability; batches and outputs did not. All the paths to a file that is being written share one inode, which kept the folder and the capability of the first.

**Fix.** Every save, and every request about an open file, goes through `past_revocations`. That looks the name up by the inode's own path and then by the others that the mount knows, and gives the inode and its draft the first that works.

**Cost.** None until something is refused. A descriptor that was opened through the revoked share goes on working if its user has another share of that folder on the same mount.

**Test.** Four in `tests/system/test_grants.py`, from `test_a_file_that_is_open_through_a_revoked_share_goes_on_through_another` on.
