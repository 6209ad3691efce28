# `put FILE /missing/` made a file of that name

**Found by** the independent check of the clients.

**Symptom.** Each further `put` replaced it, and all exited with 0.

**Cause.** The last slash was dropped when the path was read.

**Fix.** `put`, `mv` and `ln` refuse to give a file a name that ends in a slash.

**Cost.** One lookup for such a path.

**Test.** `tests/system/test_walks.py`.
