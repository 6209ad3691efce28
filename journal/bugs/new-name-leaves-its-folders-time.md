# A new name left its folder's time as it was

**Symptom.** `git status` missed a file that was still open, since it caches listings by their folder's time.

**Cause.** The time came from the servers, which hear of a draft only when it is saved.

**Fix.** A mount keeps a time of its own for a folder in which it makes, moves or removes a draft's name. Other machines see neither the name nor the time.

**Test.** `tests/system/test_folder_times.py`.
