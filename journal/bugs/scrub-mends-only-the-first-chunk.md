# A scrub mends only the first damaged chunk of a file that was just checked

**Found by** `test_a_scrub_mends_volumes_that_were_cut_short_while_in_use` in `tests/system/test_disk_lists.py`, on a loaded machine.

**Symptom.** After a volume was cut short, scrub and status were clean, but a copy still lacked chunks.

**Cause.** A scrub stops at a file's first damaged chunk. The mender then passed over those that had been confirmed a moment before the damage.

**Fix.** A read that meets damage ends all of that disk's confirmations.

**Wrong guesses.** That the symptom did not repeat, since the test passed when run alone. Then, that only short reads were affected.

**Cost.** After damage, shared chunks may be read again.

**Test.** That one, which failed in 5 of 14 runs side by side. It does not stage the confirmation.
