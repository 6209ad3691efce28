# An output whose old version was a symlink was not guarded

**Found by** the independent check of jobs.

**Symptom.** With `prog -> prog-1`, an attempt replaced `prog`, left a stamp and failed. The retry succeeded with the old program. And six frames that
ran `sed -i` on such a name all succeeded, with one line of six.

**Cause.** Only a file was marked as outdated, and only the symlink's target was asked for the mark. A read was noted for the target, while the draft
was at the symlink's name.

**Fix.** A symlink is marked and asked about too. A read of its target binds the symlink's name, which must not have become a file meanwhile.

**Cost.** One more call for such an output that a task leaves alone.

**Test.** `test_so_does_reading_through_a_symlink_that_is_then_replaced` in `tests/system/test_output_races.py`, and the test after it.

**The rest is ended.** A lookup of a declared symlink follows its chain. The output must still lead to the file that was read, and every name on
the way is guarded during the commit.
