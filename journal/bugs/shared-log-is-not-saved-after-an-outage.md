# A shared log's last lines never reach it after an outage

**Found by** the independent check of the mount in release 0.3.0.

**Symptom.** They went into the history, in a version that lacked the other machines' lines.

**Cause.** The late save could only name a whole draft, and a merged draft equals no saved file.

**Fix.** `LateLog` adds the unsaved lines to the file's present version.

**Cost.** None.

**Test.** `test_a_shared_log_gets_its_last_lines_after_an_outage` in `tests/system/test_mount_unheard_saves.py`.
