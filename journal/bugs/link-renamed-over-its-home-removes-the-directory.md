# Renaming a link over its own empty home removed the directory

**Found by** the independent check of the servers' core.

**Symptom.** The name remained, and led nowhere.

**Cause.** The home entry was replaced like any other empty directory.

**Fix.** The link goes, and the home stays.

**Cost.** None.

**Test.** `tests/directory/removals_test.cc`.
