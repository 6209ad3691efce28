# A name's versions repeated after its directory was moved, destroyed or sealed again

**Found by** the outside check of release 0.1.0.

**Symptom.** A path's version fell and repeated, so a condition on an old version could hold.

**Cause.** Each directory counted its own versions.

**Fix.** No two commands in the cluster give the same version, and a directory that is made at a vacated name starts
above every group. A sealed copy is built under another name, so it now tells the server which name it is meant for.

**Cost.** Making a directory at such a name asks every group.

**Test.** `tests/directory/names_test.cc` and `Seal` in `tests/directory/walks_test.cc`.
