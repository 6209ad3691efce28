# The history led to a folder that had left

**Found by** an outside test of shows, quotas and backups, before their release.

**Symptom.** A folder that had been removed, restored and then moved elsewhere stayed open to whoever could read the history of its old place.

**Cause.** The record of its removal stays, and a capability was made from that.

**Fix.** `history`, `changes` and the list of what is kept first ask whether the directory still has that parent.

**Cost.** One inspection for each removed folder that is listed, so those calls need its group too.

**Test.** `test_the_history_does_not_lead_to_a_folder_that_was_restored_and_moved_away` in `tests/system/test_shows.py`.
