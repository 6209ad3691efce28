# A seal destroyed the running seal of a 0.3.0 command

**Found by** the independent check of rolling upgrades.

**Symptom.** The older command failed with `not_found`.

**Cause.** An unfinished copy with no sign of life was taken for a dead builder's, and 0.3.0 gives none.

**Fix.** The digits of a copy that has a sign begin with `5ea1ed`, and only those are swept.

**Cost.** What a killed seal of 0.3.0 has left must be removed by hand, as in that release.

**Test.** `test_a_seal_spares_the_unfinished_copy_of_an_earlier_release`, in `tests/system/test_walks.py`.
