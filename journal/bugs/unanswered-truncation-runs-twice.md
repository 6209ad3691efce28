# A truncation of unknown outcome runs twice

**Found by** the independent check of the mount in release 0.3.0.

**Symptom.** A log was emptied while replies were lost. The mount later sent that again, and erased a line that another machine
had synced since.

**Cause.** Only appends had a saver. Other saves were recognised by the entry's size and time, which the other line had changed.

**Fix.** Every save that may be sent again has a saver. See [unheard saves](../unheard-saves.md).

**Cost.** One small record more is written in the commit of such a save.

**Test.** `test_a_truncation_is_not_made_again` in `tests/system/test_mount_unheard_saves.py`.
