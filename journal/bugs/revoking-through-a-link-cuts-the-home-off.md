# Ending a share at its link cut the owner's tree off

**Found by** the independent check of the operator's tools.

**Symptom.** After `wick cap revoke /bob/proj` and `wick rm /bob/proj`, where that was a link to `/proj`, no name led to
the tree. Both commands exited with 0, and `wick fsck` only counted one directory that it could not read. A directory that
had been revoked by its capability was out of the administrator's reach in the same way, and could not be removed.

**Cause.** A revocation gives the new generation only to the entry that it goes through, so the home keeps the old one.

**Fix.** `wick cap revoke` refuses a link to a directory, and says what to do. `--link` does it all the same. `wick fsck`
gives the path of each revoked home. That is no problem for its exit status, since an owner may mean it, and nobody else could
then clear it.

**Cost.** A script that revokes through such a link needs the flag.

**Test.** `tests/system/test_revoked_homes.py`.

**And then.** Python and C++ revoke through any path, and a file has no home, so the new capability could still be lost for good.
`wick cap recover` ended that. [custody.md](../custody.md) has the ways that were weighed.
