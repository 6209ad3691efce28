# One append lands in two files

**Found by** the independent check of the mount in release 0.3.0.

**Symptom.** A new log's close failed although its save had taken effect. Another machine renamed the file, and the mount then
made it again.

**Cause.** The save after the close had no saver, and took a free name for proof that nothing had happened.

**Fix.** `LateLog` takes over the draft's unheard save, and asks the directory. See [unheard saves](../unheard-saves.md).

**Cost.** None.

**Test.** `test_a_closed_log_that_has_been_taken_away_is_not_made_again` in `tests/system/test_mount_unheard_saves.py`.
