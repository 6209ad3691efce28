# A revoked pass still admits most calls

**Found by** the independent check of the operator's tools.

**Symptom.** A login whose passes had been revoked could still read and remove through a capability that it had noted. `user remove` shuts it out.

**Cause.** `admit_caller` judges a pass of the first generation by its hash and by the set of removed accounts, so that a call does not need the
locate group. Only saves and jobs check the generation.

**Still open.** One fix was tried and undone: `admit_caller` checked every pass under the locate group's lease. The revoked login could then
neither read nor remove. But a new file's first read took 60 ms in `Caches.ANewFilesFirstReadIsOneRoundTrip`, which allows 30, and
`BusyLeader.NewsOfItCostsItNoFurtherKeyExchange` failed too. It also makes every group's calls depend on the locate group. The way that
avoids this is to tell each group of a revocation, as of a removal. That is a new command in their logs, and was not tried.

**Test.** `test_a_login_whose_passes_are_revoked_reads_nothing` in `tests/system/test_users.py`, which is expected to fail.
