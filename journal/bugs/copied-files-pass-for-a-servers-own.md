# Another server's files passed for a server's own

**Found by** a reading of the owners' marks in release 0.3.0.

**Symptom.** A log or a store whose files were copied one by one, or without `OWNER`, was accepted. Inside a marked folder, so was another cluster's.

**Cause.** Only the folder had an owner.

**Fix.** Each frame of the log, and a key in each store, name the cluster and the server. A start reads both before it changes anything.

**Cost.** About 20 bytes in each frame, and one more reading of the log at a start. Files that no later release has opened still say nothing.

**Test.** `test_files_that_were_copied_one_by_one` in `test_foreign_disks.py`. `test_another_servers_log_without_its_mark_is_refused`, in `test_released.py`, is expected to fail.
