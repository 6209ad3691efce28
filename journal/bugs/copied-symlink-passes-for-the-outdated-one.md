# A retry failed though it had made its symlink output afresh

**Found by** the independent check of outdated outputs.

**Symptom.** After a failed attempt, `mv out bak; cp -a bak new; mv new out` was refused as outdated if `out` was a symlink, and accepted if it was a file.

**Cause.** A symlink has no object, so the old one is known by its target and time, and a copy has both.

**Fix.** The mount remembers the symlinks that its task has made, and those are new.

**Test.** `test_nor_if_it_has_renamed_a_copy_of_the_symlink_into_place` in `tests/system/test_lost_attempts.py`.
