# Tars shifted fractional times before 1970

**Found by** the independent check of the commands and clients in release 0.3.0.

**Symptom.** Other programs read an exported time up to 2 s wrong, and `import` theirs.

**Cause.** libarchive does not carry a pax time's sign over to its fraction.

**Fix.** The fraction is counted backwards for such times.

**Cost.** Such times in archives of 0.3.0 and earlier are now read as other programs read them. The last second of 1969 is
still inexact, since libarchive cannot say -0.5.

**Test.** `test_a_time_before_1970_means_what_it_does_to_others` in `tests/system/test_backup.py`.
