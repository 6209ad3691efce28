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

**Still open.** Python and C++ revoke through any path, as their interface promises. A file has no home, so nothing tells
which of its names is the owner's. If the new capability is lost, nobody can read the data or remove the directory. The last
test in that file is expected to fail for it. These ways were weighed and not built:

- Renewing the home along with the link gives the directory back to all who can read the home's parent, from whom it may have
  been revoked.
- Making the link the home lets `rm -r` of what was a link delete the tree.
- Letting a revoked home be removed with its tree lets those who were shut out destroy the new holder's data.
- An administrator's call that renews a home would be sound, but is a new power and a new operation in the protocol.
