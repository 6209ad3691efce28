# The test of a backup with a damaged file failed now and then

**Found by** running the system tests while their processes were stopped at random for up to 0.4 s, as on a busy
machine.

**Symptom.** In `test_a_file_that_is_damaged_in_the_middle_does_not_end_a_backup`, the export succeeded.

**Cause.** The test was wrong. It spoilt only the first place in each volume that held the bytes. An upload that meets a
stalled server begins again, so one volume can hold them twice, and the real copy stayed sound. With pauses of up to a
second, several of 375 uploads left such a volume.

**Fix.** The test spoils every place.

**Cost.** None.

**Test.** `tests/system/test_walks.py`.
