# A former member's job wrote after its failure

**Found by** an outside test of sharing, before shows were released.

**Symptom.** After its user had been taken off a show, a failed job still put its drafts in the show's history, and marked a colleague's newer file as outdated.

**Cause.** A job has the grant of all the members, and its claimant adds the user's own to each change. Those two changes are made without that claimant, which may be refusing everything by then.

**Fix.** They carry its memberships. The drafts then go to the history of the user's own folder above the show.

**Cost.** None.

**Test.** `test_a_former_members_job_leaves_nothing_in_the_history` in `tests/system/test_shows.py`.
