# After giving up on servers, files are reclaimed while they have a name

**Found by** the outside check of release 0.1.0.

**Symptom.** Some groups went back in time and others did not. Links that were made between them afterwards were not
counted, so the file was erased once its first name had left history.

**Cause.** A file's group ignores a debt whose log index is not above the last that the debtor paid. The debtor's log
had gone back.

**Fix.** A debt's index includes the numbers that its group [has skipped](giving-up-reuses-object-numbers.md).

**Still open.** If it is the file's group that goes back, it can lose the count of a link from before the loss, while
the link survives. That count was on the lost servers alone. `wick fsck` names such links, and the manual says to run it.
Mending it would need every group to declare its links again while renames move them, which was not attempted.

**Cost.** None.

**Test.** `test_later_links_between_groups_are_counted` in `tests/system/test_giving_up.py`. The one for earlier links is
expected to fail.
