# The founder's early roster replaces the real one

**Found by** the independent check of the operator's tools.

**Symptom.** The founder went back to before the others joined, and was restarted several times alone. Once the others started, they
vanished from the roster for good, and no saved file could be read.

**Cause.** Each lone start stores an address, and so raises the roster's version. The founder dropped its logs when it met the others,
but not the map in its memory. That had the higher version, so every server took it, and the leader committed it.

**Fix.** Of two rosters, the one that lists more servers is the later, and versions decide only between equals.

**Why it is safe.** Servers that have gone stay listed, so within one history this is the same order as before. A roster can shrink only
when its group goes back in time. The operator's next change then skips a billion versions, and such a skip outranks the length. A
stored roster's version still never falls.

**Cost.** None.

**Test.** `Rosters` in `tests/locate`, which is random, and `test_its_early_roster_gives_way_however_often_it_has_started_alone` in
`tests/system/test_old_disks.py`.
