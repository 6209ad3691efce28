# `get` and `export` succeeded before the copy was on the disk

**Found by** the independent check of the commands and clients in release 0.3.0.

**Symptom.** By reading: a loss of power just after `get` could leave an empty file in place of the old one, and one after
`export` no archive.

**Cause.** `get` renamed a file that it had not synced, and neither command synced the folder. Logins, tickets and keys go
through `replace_file`, which does both.

**Fix.** Each file is synced before its rename, and each folder after its last one.

**Cost.** One sync for each file and folder that `get -r` writes.

**Test.** `test_a_local_copy_is_on_the_disk_before_it_replaces_anything` in `tests/system/test_copies.py` checks the order of
the system calls.
