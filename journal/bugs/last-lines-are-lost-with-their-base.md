# After a long cut, a shared log's last lines are in no history

**Found by** the independent check of cut links in release 0.3.0.

**Symptom.** A workstation was cut off for 160 s, during which its `close` failed and another machine appended. Its last line was
then nowhere.

**Cause.** The draft rested on an interim version, which the other's save had outgrown and the servers had erased. The history
could only be given the whole draft.

**Fix.** `LateLog` adds the lines to the log, which needs no base. If they must go into the history instead, that gets whatever
can still be read of the draft.

**Cost.** None.

**Test.** `test_a_logs_last_lines_are_kept_although_the_version_that_they_followed_has_gone` in
`tests/system/test_mount_unheard_saves.py`.
