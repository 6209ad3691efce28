# `wick fsck` passes files that have lost both copies

**Found by** the outside check of release 0.1.0.

**Symptom.** With two servers on blank disks it found no problem, and with the two expelled it said that their files
were waiting for a second copy.

**Cause.** It judged copies only by the holders' silence, and had no verdict for none.

**Fix.** Each holder is asked whether it has the blob, and whether it has failed to mend it. A file is a problem if both
lack it or are out of reach, and its record has not changed meanwhile. Damage that nobody has read still takes `--read`
or a scrub to find.

**Cost.** Three more calls between servers for each file that is not empty.

**Test.** `test_fsck_names_the_files_that_have_lost_both_copies` in `tests/system/test_lost_copies.py`.
