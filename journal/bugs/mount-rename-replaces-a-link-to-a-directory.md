# A rename on a mount replaced a link to a directory that had names

**Found by** the independent check of the operator's tools.

**Symptom.** `mv -T shot shared` succeeded where `shared` was a `wick ln` link to a directory with names. POSIX says `ENOTEMPTY`. The link
was gone, and the linked directory was untouched.

**Cause.** The servers replace a link as they would an empty directory, and only the command and Python looked first.

**Fix.** The mount lists the linked directory first, leaving out the outputs that its job has removed. As with the command, a link still
gives way to another link, and if its directory has gone or cannot be listed. A name that another machine makes between the listing and
the rename is missed, and stays in its directory.

**Cost.** Two lookups and a listing, only for a rename onto a link.

**Test.** `test_a_rename_spares_a_link_to_a_directory_with_names` in `tests/system/test_mount_posix.py`, and the one after it.
