# A file was deleted if it took a removed output's name in a moved folder

**Found by** the independent check of the mount.

**Symptom.** After `rm out/f; mv out draft; echo keep > draft/f`, a job with `--output out/f` succeeded without `draft/f`.

**Cause.** The removal was only noted, for the job's end. The note stayed when the name, no longer an output, got a new file.

**Fix.** The removal is carried out before that name changes again.

**Cost.** One commit.

**Test.** `tests/system/test_moved_outputs.py`.
