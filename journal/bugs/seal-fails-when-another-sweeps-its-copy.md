# A seal failed when another swept its copy

**Found by** `system.promises` in CI, where a `seal` ended with `version_conflict` after 9.5 s, though nobody had touched its folder. An outside test of restoring then staged it.

**Cause.** A seal builds its copy beside the new name, and holds a reservation as a sign of life. The next seal in that folder takes a builder that has been silent for 2 s for dead, and removes its copy.
A builder that had only been cut off or paused then told its caller to do it again.

**Fix.** A seal that finds its copy gone starts again, whatever error that had caused. It goes on doing so for one timeout from the first sweep, and then fails with `timeout`, leaving nothing.
The judge has no new excuse. An `import` still fails in that case, since it cannot read its stream again.

**Test.** `test_a_seal_whose_copy_was_swept_starts_again` in `test_unfinished_seals.py`. It replaces the test that demanded the conflict.
