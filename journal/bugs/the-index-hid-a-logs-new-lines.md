# The index hid a log's new lines from a job

**Found** by an outside test of 0.5.0's fast paths. A job had a log open, and called `stat` on its name. That gave the new size, but its descriptor never gave the new line, for as long as another job on that processor read the log too.

**Cause.** Only a lookup that reaches the mount brings an open file up to date. A workstation kept its open names out of the index for that reason, and a job did not. The neighbour's lookups kept the shared record fresh.

**Fix.** A job marks the names that it opens in its own page of the index, as a workstation does, and the marks of closed files are cleared now and then. Removing the record for all jobs would have slowed those that do not have it open.

**Cost.** A `stat` of a name that the job has open, or has just closed, goes to the mount.

**Test.** `test_a_jobs_look_shows_its_open_reader_what_was_added_though_a_neighbour_has_looked`, in `tests/system/test_desk_index.py`.
