# Importing a sealed backup destroyed the live directory

**Found by** the independent check of the operator's tools.

**Symptom.** Importing the export of a sealed copy of `/users` into `/users` replaced it with a sealed copy, and ended
every login. An interrupted import left a live directory under a hidden name.

**Cause.** To seal a tree, the import renamed whatever was at that place, copied it and removed it.

**Fix.** Only a directory that the import itself makes is sealed. It is built under a name of its own, sealed in place
and renamed, as `seal` does. One that exists is added to, and the import says that it is not sealed and exits with 1.

**Cost.** Importing a sealed tree into an empty directory that exists no longer seals it. A stream that is cut leaves
nothing of a sealed tree.

**Test.** `tests/system/test_walks.py`.
