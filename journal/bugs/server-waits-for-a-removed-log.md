# A server whose log had been removed waited for ever

**Found by** a review of the check that a synced file still has its name.

**Symptom.** It waited for its disk until somebody restarted it.

**Cause.** It treated the lost name as an error that may pass.

**Fix.** After 10 s it starts afresh in the same process, and so judges whatever is there as any start does.

**Cost.** None.

**Test.** `test_a_server_whose_log_is_removed_fetches_it_again` in `test_disk_lists.py`.
