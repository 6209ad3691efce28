# One name stopped a backup, a restore or a check

**Found by** the independent check of the operator's tools, and that of the servers' core.

**Symptom.** `restore -r` stopped for good at a revoked name, or at a directory that was just leaving the history.
`export` and `get -r` stopped at a lost file or a removed user, `import` at a sealed tree that was still there, `put -r`
at a folder that it could not read, and `fsck` at a deep branch. Thirty doubly linked folders made an export endless.

**Cause.** Each walk had its own list of errors to pass over, and a file whose servers had both gone gave the error of
an outage.

**Fix.** `TreeProgress` has the rule once, and `Branch` bounds depth, loops and copies below a link. A file without
servers gives `corrupt`. `import` compares what it cannot change. `fsck` puts deep branches off, and checks them
afterwards. `export` reads a file of several chunks through before it writes the header, since a tar stream cannot take
a file back.

**Cost.** `export` reads files twice that are too large for its cache. Below one link, a directory is copied at most 16
times. These commands now fail with `incomplete` in place of `invalid`.

**Test.** `tests/directory/walks_test.cc` and `tests/system/test_walks.py`.
