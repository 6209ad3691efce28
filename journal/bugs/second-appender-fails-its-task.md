# A task that opened a shared declared log twice failed

**Found by** the independent check of jobs.

**Symptom.** Frames ran `exec 2>> log`, and later `echo done >> log`. All but one failed with "the job has changed two versions of it", and lost their frames.

**Cause.** The first descriptor was no draft until it was written. If another task appended meanwhile, the second open got the newer version's inode.

**Fix.** An open that only appends is sent to the inode that the job has open for appending already. Its lines are added to the newest version at the end.

**Cost.** One more lookup for that open.

**Test.** `test_a_log_can_be_opened_again_after_another_has_appended` in `tests/system/test_output_races.py`.

**Wrong guesses.** Merging the two drafts at the end would put the task's lines out of order. Giving every lookup the open inode would hide others' lines
from a task that waits for them.
