# A declared output that is written through a link to its folder changes at once

**Found by** the independent check of the mount and jobs.

**Symptom.** A job that fails replaces the good file, if it reaches the output's folder by a name that `wick ln` made.

**Cause.** Outputs are recognised by path, and a link gives the folder a second one. Symlinks are followed first, but links
look like any folder.

**Fix.** Open. The job's mount would need each output's folder by identity, including folders that the job has yet to make.

**Cost.** None.

**Test.** `tests/system/test_linked_outputs.py`, which is expected to fail.
