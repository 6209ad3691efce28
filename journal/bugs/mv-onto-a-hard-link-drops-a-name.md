# `wick mv` of one hard link onto another removed the first

**Found by** the independent check of the commands and clients in release 0.3.0.

**Symptom.** After `ln a b`, `wick mv a b` succeeded, and `a` was gone and in no history. POSIX leaves both names.

**Cause.** The servers replace any entry, and only Linux knew that the two were one file.

**Fix.** The command and Python's `rename` refuse it, as `mv` does.

**Cost.** One more lookup for each rename.

**Test.** `test_one_hard_link_is_not_moved_onto_another` in `tests/system/test_copies.py`.
