# A mount kept its locks through a rekey

**Found by** the independent check of the operator's tools.

**Symptom.** A mount from before `wick cluster rekey` still held its locks and reserved names. If it had the founder's login, only killing it freed them.

**Cause.** A recall needs no secret, so the mount went on answering. Its login was checked only if the account had been renewed.

**Fix.** Each recall checks the holder's login as a call would.

**Cost.** One hash for each recall.

**Test.** `test_an_old_mount_keeps_no_lock` in `tests/system/test_rekey.py`.
