# Edits in place stalled for 0.3 s while the same mount read the file

**Found by** the independent check of the fixes to the mount.

**Symptom.** About one edit in 25 took 300 to 325 ms, against a median of 5 ms. That gave 117 to 188 edits in 3 s,
where 0.1.0 made 581 to 662. Nothing was lost.

**Cause.** A lookup waits while a closed file is being named, and holds the directory's lock meanwhile. It was woken only at the end of the
release. But before that end the release has Linux drop the name, which needs the same lock. So both waited until the name's lease ran out.
The reader only made it likely that Linux had been given the name.

**Fix.** The lookup is woken as soon as the file has been saved. One that came at that moment has never had to wait.

**Cost.** None.

**Test.** `test_a_lookup_that_waits_for_a_save_does_not_wait_for_a_lease_too` in `tests/system/test_mount_one_draft.py`.

**Wrong guesses.** The search for killed processes, whose period of 250 ms looked like the stall's length.
