# A folder that an artist had moved could not be reserved

**Found by** an outside test of upgrades, before shows were released.

**Symptom.** If an artist with a plain `rw` share had moved a shot before its tree became a show, `wick show reserve` stopped there for good, and the lead could not save in it.

**Cause.** A move narrows a home to its mover's rights, so nobody had `d` there any more.

**Fix.** Reserving or pinning a home that has just `rw` gives it `d` back. Only a lead can do that, and has `d` on the whole show.

**Cost.** None. Until then, such a folder still refuses `forget`, `quota` and `retention`; `wick cap recover` mends that.

**Test.** `test_a_folder_that_an_artist_moved_before_the_show_can_be_reserved` in `tests/system/test_shows.py`.
