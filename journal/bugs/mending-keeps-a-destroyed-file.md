# Mending keeps a destroyed file for ever

**Found by** seed 2 of `RandomFaults.SavedFilesStaySavedAndNothingElseDoes`.

**Symptom.** After its index was rebuilt, a server counted one file as short of copies, and never stopped.

**Cause.** The rebuild brought back a damaged blob of a destroyed file, which the other servers had erased. The server
remembered having fetched its chunks, so every try at mending began by borrowing them. Borrowing counts as writing,
and the audit erases no blob that has a writer.

**Fix.** The repairer forgets where it put a chunk once borrowing it from there has failed.

**A wrong turn.** Asking the servers for their counts from the test changed the order of events, and hid the failure.
Logging inside the servers did not.

**Test.** `TryingToMendADestroyedFileDoesNotKeepIt`, in tests/file/repair_test.cc.
