# A follower of a log reads zeros for a new line

**Found by** CI, with a load of 110 on 32 cores. One run in 40 then showed it again.

**Symptom.** `tail -F` printed seven zero bytes in place of a line of seven. The saved log was right.

**Cause.** Not proved. The mount has Linux drop the old last page, and then lengthens the file. But Linux's reader takes its pages first and the size
afterwards. One that loses its core in between would copy the zeros that fill the old page.

**Open.** No fix has been tried. A follower that bypasses Linux's pages would have no such page.

**Test.** `test_tail_prints_each_line_once_beside_a_writer_that_locks` counts zeros as this expected failure. Any other difference still fails it.
