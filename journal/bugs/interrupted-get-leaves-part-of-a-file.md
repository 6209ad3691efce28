# An interrupted `get` leaves part of a file

**Found by** reading the project's own records.

**Symptom.** Behind a symlink, a file with hard links or another owner was cut short by Ctrl-C or an outage.

**Cause.** It must keep its inode, so it was emptied as the first bytes came.

**Fix.** The bytes go to a nameless file in `$TMPDIR` first. Room is then reserved, and Ctrl-C waits for the local copy. SIGKILL during that copy still leaves a mixture, as with `cp`.

**Cost.** Such a file is written twice, and needs its size in `$TMPDIR`.

**Test.** `test_an_interrupted_get_spares_a_file_with_hard_links`.
