# Granting a role kept too much, or lost it

**Found by** an outside test of shows, quotas and backups, before their release.

**Symptom.** Granting a new folder with the old one's path left the member their short cuts into the old one. A promotion that was refused with `exists` had taken the member off. And a user whose plain link to the folder a role had replaced kept that share, by short cuts and the history, after being taken off.

**Cause.** Folders were compared by path. The old membership ended before the way for the new link was looked at. All the holders of a plain share have one grant.

**Fix.** A membership records its directory. The way is checked first, and any later failure is `incomplete` or unknown. A role does not replace a plain link that still works.

**Cost.** A folder that was shared must be revoked once when it becomes a show. After a backup's restore, the first new grant to a member of one folder takes them off first, since the directory is not on record.

**Test.** `test_another_folder_with_the_same_path_ends_the_old_one` and the two after it in `tests/system/test_shows.py`.
