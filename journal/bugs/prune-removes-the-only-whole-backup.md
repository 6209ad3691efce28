# `backup prune` removed the only whole backup

**Found by** an outside test of backups.

**Symptom.** With one flipped byte in the backup that it kept, it removed the others and exited with 0.

**Cause.** It read only the packs' tables, and so knew only of damage that another command had met.

**Fix.** It reads every byte before it removes a backup. Reading only the pieces that the removed ones lack would be cheaper, but would not keep the promise that nothing goes while a kept backup lacks a part.

**Cost.** A prune takes as long as a `verify`, so the manual now has it weekly.

**Test.** `tests/system/test_backup_trust.py`.
