# Followed output stops, or skips a frame

**Found by** the outside check of release 0.1.0.

**Symptom.** After a short cut `wick run` printed nothing until the job ended, and lost what was past 16 MiB. `logs -f`
could omit a frame in a job of over 4,096 tasks.

**Cause.** The reader attached to an attempt once, and ignored an error. It also took details that were listed with one
page as covering the next, which was listed later.

**Fix.** It attaches again at the offsets that it has reached, until the attempt ends. Details count only for the page
that was listed before them.

A follower also never went back to a frame that had succeeded, so it missed one that was done again. It now does.

**Cost.** None.

**Test.** tests/run/following_test.cc.
