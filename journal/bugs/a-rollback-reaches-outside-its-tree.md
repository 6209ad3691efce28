# A rollback rewound a folder outside its tree, and took the wrong folders inside it

**Found by** an outside test of the ways to get data back.

**Symptom.** A guest had moved a shot to another sequence. A rollback of the first sequence rewound it there, with status 0. After `rm -r renders; mkdir renders`, `restore -r --at` emptied the new folder. A shared folder that was renamed before its removal came back as another, with its shares dead. One that a guest had moved kept the guest's rights.

**Cause.** Directories were found by name and version. Restoring the version that a guest's move leaves in the history takes the living directory back. `--at` took the present directory for the past one.

**Fix.** They are found by number, and revived only from their last removal in the tree. `--at` follows its path as of the time, and refuses a directory that did not exist. See [the design](../putting-back-stored-entries.md).

**Cost.** A rollback that misses a directory reads the tree's history.

**Test.** `remaking_model_test.cc`, `remaking_access_test.cc` and `remaking_test.cc` in `tests/directory`.
