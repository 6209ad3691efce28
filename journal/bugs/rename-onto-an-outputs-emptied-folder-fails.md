# A job could not rename a directory onto the emptied folder of its output

**Found by** the independent check of the clients.

**Symptom.** With `--output out/f`, `rm out/*; mv -T new out` gave `ENOTEMPTY`.

**Cause.** The servers still had the output, whose removal waited for the job's outcome. A rename removed such entries only if
the folder itself had been removed.

**Fix.** It also does if the folder has nothing else.

**Cost.** None.

**Test.** `tests/system/test_mount_saves.py`.
