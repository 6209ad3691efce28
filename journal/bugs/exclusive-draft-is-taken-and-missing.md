# An open `O_EXCL` file is both taken and missing

**Found by** the independent check of the mount.

**Symptom.** Vim on a second workstation gives no warning of a colleague's swap file. It does once the colleague has changed the text, since Vim then syncs that file.

**Cause.** The creator reserves the name, and lookups show nothing until its draft is published.

**Fix.** None yet. Two were weighed, and neither was built. Publishing the draft when another machine is refused would show half a file, and leave it after its writer's death, since `cp` creates with `O_EXCL` too.
Showing an empty file would make `make` and renderers skip a frame that may never come.

**Test.** `test_whoever_is_refused_its_name_finds_the_file` in `tests/system/test_mount_lock_files.py` is expected to fail.
