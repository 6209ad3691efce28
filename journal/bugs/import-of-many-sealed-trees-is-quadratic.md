# An import of many sealed trees into one folder took quadratic time

**Found by** the independent check of the clients.

**Symptom.** 200 trees took 22 s, where 0.3.0 took 2.8 s.

**Cause.** The sweep for dead builders' copies, which was itself a fix, ran for each tree, and asked after each of the import's own copies.

**Fix.** An import sweeps each folder once.

**Cost.** None.

**Test.** `test_an_import_looks_for_leftovers_once_in_each_folder` in `tests/system/test_unfinished_seals.py`.
