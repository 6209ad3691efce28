# `restore -r` succeeded without a directory that had been made again

**Found by** the independent check of the operator's tools.

**Symptom.** After `rm -r out` and `mkdir out`, `restore -r` exited 0 and brought back nothing of `out`.

**Cause.** A name in use was taken to mean that nothing was missed. That holds for a file, but a removed directory keeps
the history of all that was in it. Renaming the new directory did not help, since its move then hid the removal.

**Fix.** The walk passes over such a name, at its top too, and says what to do. A directory that was moved away no
longer hides another that was removed under that name.

**Cost.** A tree in which a directory was removed and made again gives status 1, even if the old one was empty.
`--within` leaves out older removals.

**Test.** `test_restoring_a_tree_tells_of_a_directory_whose_name_has_been_taken` in `test_names.py`.
