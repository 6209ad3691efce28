# After a move to a new subnet no node started, although the seeds' host names were right

**Found by** the independent check of the fixes for changing addresses.

**Symptom.** `wick node start` said that there was no route to a server. Release 0.1.0 had started.

**Cause.** The fix that looks host names up late had taken them out of the list by which a node chooses its own address.

**Fix.** A node whose address has gone looks the names up before it chooses another.

**Cost.** Such a start waits for the name service.

**Test.** `tests/system/test_new_addresses.py`.
