# `wick changes` left changes out in silence

**Found by** an outside test of followers.

**Symptom.** It gave no removal that `forget` had followed, and nothing of a removed folder whose own retention had passed.

**Cause.** The removal was recorded only with the forgotten version. A folder that could not be read was named only while it had a home.

**Fix.** The sweeper takes the entry out of a forgotten removal, and keeps the rest for the retention. A folder that has gone while its parent still offers it is named, with status 1.

**Cost.** One small record for each forgotten removal.

**Test.** `Changes.HaveARemovalAfterItsFileIsForgotten`, and `tests/system/test_changes.py`.
