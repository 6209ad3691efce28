# A small file is carried onto full disks

**Symptom.** `test_full_disks.py` failed once, because a draft of five bytes was saved 2 s after the disks had filled. Nothing was lost.

**Cause.** A leader carries a small file in its log if the last survey showed ample room. That survey can be over 3 s old.

**Wrong guess.** One server had released some of its reserve, and so given the others room. Freeing that much by hand changed nothing.

**Fix.** Nothing is carried while most members are down to the room that they keep for removals, which they notice within a second. With the test's pause cut
to 1.2 s, 5 runs of 12 failed before, and none after.
