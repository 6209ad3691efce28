# An import freed a guest's short cuts

**Found by** an outside test of sharing. 0.5.0 has it.

**Symptom.** After `wick export /` and `wick import`, revoking a shared tree no longer ended a guest's link to a folder in it.

**Cause.** An archive held a link's target and rights, but not its anchors.

**Fix.** The administrator's export writes the anchors' paths, and the import binds the name to them. A place in a show cannot be written so, and such a link comes back revoked and is named. So does every granted link that was exported from servers of 0.5.0, which do not tell anchors. Archives that 0.5.0 wrote have none, and nothing can mend those.

**Cost.** An export lists a directory twice if it has a granted link. An import makes one more change for each such link.

**Test.** `test_imported_links_end_with_the_shares_that_they_came_through` in `tests/system/test_grants.py`.
