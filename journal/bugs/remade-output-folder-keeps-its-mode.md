# An output's folder that a job removed and made again kept its old mode

**Found by** the independent check of the clients.

**Symptom.** With `--output out/f`, `umask 077; rm -rf out; mkdir out` left `out` readable.

**Cause.** The removal only hides the folder, and `mkdir` showed it again as it was.

**Fix.** It is given the mode.

**Cost.** One commit if the mode differs. Like a `chmod` of the folder, that stays if the task fails.

**Test.** `tests/system/test_mount_saves.py`.
