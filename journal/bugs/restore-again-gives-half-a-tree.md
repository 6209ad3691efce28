# A repeated restore gave half a tree

**Found by** an outside test of backups. `backup restore --only` was interrupted while it moved names into an empty folder. That folder was cleared, and the same command then gave status 0 with only the rest.

**Cause.** The second run took the built copy for whole, though the first had been emptying it.

**Fix.** A run that finds a built copy first looks for each of the backup's top names, there and at the destination. If one is in neither, it builds the copy again, or fails if the destination is not free.

**Test.** `test_a_restore_whose_first_names_were_cleared_away_begins_again` in `test_backup_faults.py`.
