# A rewrite failed if `ln` and `rm` moved its file

**Found by** the independent check of [an earlier fix](hard-link-publishes-half-a-frame.md).

**Symptom.** Another program ran `ln f g; rm f` during a `> f`. The writer's `close` gave `ESTALE`, and `g` kept the old bytes.

**Cause.** A removal handed the file's writers on to its last name only if they had changed nothing. A draft does not know of a link that was made after it began.

**Fix.** The removal goes by the count in the servers' entry, and hands on every writer, as a rename would. So does a rename onto the first name.

**Cost.** None. With two or more names left, the save still fails, since such a file cannot be written.

**Test.** `test_a_rewrite_follows_its_file_if_a_link_and_a_removal_move_that` in `tests/system/open_files.py`, on a workstation and in a job.
