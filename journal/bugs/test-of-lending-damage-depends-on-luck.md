# The test that seen damage is not lent depended on its seed

**Symptom.** `Sharing.DamageThatHasBeenSeenIsNotPassedOnToTheNextVersion` failed for 4 of 24 seeds. The new version was whole in all of them.

**Cause.** The test was wrong. A reader takes only alternate chunks from the damaged holder, and some of the flipped bits could land in the
folder's `OWNER` file. So the reader could miss the damage, and the test waited until a scrub had mended the second version, which could then
rightly lend everything. The guess that the edit went to the third holder was wrong: it went to the same two for every seed.

**Fix.** The test damages only volumes, runs between two scrubs, reads every chunk from both holders, and checks that the second version is still
damaged before the edit. It runs for several seeds.
