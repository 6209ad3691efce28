# A rename on a mount replaces a link to a directory that has names

**Found by** the independent check of the operator's tools.

**Symptom.** `mv -T shot shared` succeeds where `shared` is a `wick ln` link to a directory with names. POSIX says `ENOTEMPTY`. The link
is gone, and the linked directory is untouched.

**Cause.** The servers replace a link as they would an empty directory, and only the command and Python look first.

**Still open.** No fix was tried on the mount. It would have to list the linked directory inside each such rename, and agree with the
entries that a job's declared outputs hide there.

**Test.** `test_a_rename_spares_a_link_to_a_directory_with_names` in `tests/system/test_mount_posix.py`, which is expected to fail.
