# Going back to 0.2.0 serves old data unasked

**Found by** the independent check of recovery, upgrade and authority in release 0.3.0.

**Symptom.** Servers that were put back on the copies from before the upgrade served at once, and gave a new file the capability of a lost one.

**Cause.** 0.3.0 rewrote the witness in `/dev/shm` in a form from which 0.2.0 reads nothing.

**Fix.** Witnesses are written in the form of 0.2.0 again, which every release reads.

**Cost.** 100 bytes in each file.

**Test.** `test_the_witnesses_can_be_read_by_release_0_2_0` in `tests/system/test_old_disks.py`. It was also tried with a build of 0.2.0.
