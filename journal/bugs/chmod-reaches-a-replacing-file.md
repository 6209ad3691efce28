# `fchmod` changed the mode of a file that had taken the name

**Found by** reading, in the independent check of the mount's fixes.

**Symptom.** Another machine kept rewriting a file, and then renamed a second over it. The second got the mode.

**Cause.** After four conditional tries had lost to the writer, the last had no condition at all.

**Fix.** The last try needs the file's serial, which the servers check in the step that makes the change.

**Cost.** A new field in a change to a name.

**Test.** `tests/system/test_mount_saves.py` and `tests/directory/names_test.cc`.
