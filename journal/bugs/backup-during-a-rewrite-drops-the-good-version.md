# A backup made during a rewrite drops the good version

**Found by** the independent check of the mount in release 0.3.0.

**Symptom.** `mv frame frame.bak` removed the good version and kept the older backup, while a renderer was rewriting `frame`.

**Cause.** A truncated draft moved without its entry, whoever renamed it. That is right only for the writer's own rename.

**Fix.** `how_draft_moves` asks first who renames. A close of one copy of a descriptor no longer passes for the writer's end. See
[drafts and names](../drafts-and-names.md).

**Cost.** A look in `/proc` if the file has been closed once and not released.

**Test.** `test_a_backup_that_is_made_during_a_rewrite_has_the_good_version` in `tests/system/open_files.py`, on a workstation and
in a job.
