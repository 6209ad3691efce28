# Backups misjudged links to what had gone

**Found by** an outside test of shows, quotas and backups, before their release.

**Symptom.** A restore gave a guest back a file that had been revoked and had then left the cluster. And a backup lacked the links to a folder that was removed while it ran.

**Cause.** Both judged a link by its object as it is now, and took one that had gone for neither revoked nor there.

**Fix.** A shared link to a file that has gone comes back revoked, and is named. A directory that has been removed since the cut counts as there.

**Cost.** Such a link that had not been revoked needs `wick cap recover`.

**Test.** `test_so_does_a_link_to_a_file_that_has_gone_since` in `tests/system/test_backups.py`, and `Grants.ABackupHasTheLinksToADirectoryThatIsRemovedAfterItsCut`.
