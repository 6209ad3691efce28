# A backup dropped an output's outdated mark

**Found by** an outside test of backups.

**Symptom.** After a restore, a task found its failed forerunner's stamp, and succeeded with the old output.

**Cause.** Neither the inventory nor the format had the mark.

**Fix.** Both have it, and a restore sets it again. A mark on a name with no file is not kept, since a missing output fails its task anyway.

**Cost.** One commit for each outdated file.

**Test.** `tests/system/test_backup_trust.py`.
