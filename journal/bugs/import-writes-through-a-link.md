# `import` replaced files in other trees, through links

**Found by** the independent check of the operator's tools.

**Symptom.** Restoring one user's home in place rolled back a shared tree that the home had a `wick ln` link to, with
status 0. If the link had been changed since the backup, a tree that was never in it got the other tree's bytes.

**Cause.** An export holds a link as a copy, and the importer went into whatever directory had that name, home or not.

**Fix.** Below the target, the importer keeps only `r` on a link. So all that lies behind it is treated as a read-only
directory is: compared, and reported if it differs.

`put -r` still goes through links, as `cp -r` on a mount does. What it copies is the user's own folder, and not a backup
in which a link has become a copy.

**Cost.** An import in place exits with 1 if a linked tree has changed since the backup, having restored the rest.

**Test.** `test_an_import_changes_nothing_behind_a_link_below_its_target` in `test_backup.py`.
