# `restore -r` said nothing of a removed sealed tree whose name had been taken

**Found by** the independent check of the operator's tools.

**Symptom.** It exited with 0, though the tree was not back.

**Cause.** It looked only for removed trees that a walk descends into, which leaves sealed ones out.

**Fix.** Any removed directory's home entry counts.

**Cost.** After a sealed tree has been removed and sealed anew under its name, `restore -r` above it exits with 1, as
for any other directory.

**Test.** `test_so_it_does_of_a_sealed_one` in `tests/system/test_names.py`.
