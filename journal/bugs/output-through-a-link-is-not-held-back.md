# A declared output that was written through a link to its folder changed at once

**Found by** the independent check of the mount and jobs.

**Symptom.** A job that failed replaced the good file, if it reached the output's folder by a name that `wick ln` made.

**Cause.** Outputs were recognised by path, and a link gives the folder a second one. Symlinks are followed first, but links
look like any folder.

**Fix.** Before a change to a name that an output also has, the mount follows the declared path and compares the folders.
Doing that then, and not at the start, covers folders that the job has made or moved.

**Cost.** Those lookups, for a file that has an output's last name and another path.

**Test.** `tests/system/test_linked_outputs.py`.
