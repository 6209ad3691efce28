# A revoked pass still admitted most calls

**Found by** the independent check of the operator's tools.

**Symptom.** A login whose passes had been revoked could still read and remove through a capability that it had noted. `user remove` shuts it out.

**Cause.** `admit_caller` judges a pass of the first generation by its hash and by the set of removed accounts, so that a call does not need the
locate group. Only saves and jobs check the generation.

**Fix.** Revoking or destroying a pass puts a mark for its account into every group's set of removed accounts. The servers check all passes
of a marked account under the locate group's lease. A mark refuses nothing by itself, so it can go out before the change, and does no harm if
the locate group goes back in time. That group's leader also spreads the marks with the removals, which covers groups that were down, new
groups, and revocations by 0.1.0.

**Cost.** A marked account's calls depend on the locate group, and its reads are served by a server's first loop alone. A revocation waits 2 s
for a group that is down, which then admits the old pass for a moment after its return. Processors' accounts get no mark, or each join would
commit to every group. So a used ticket still admits calls until its node is expelled, as the guide advises for one that leaks.

**Test.** `test_a_login_whose_passes_are_revoked_reads_nothing` in `tests/system/test_users.py`. The next one is expected to fail, for tickets.

**Wrong guesses.** The first fix checked every pass of every account under that lease. A new file's first read then took 60 ms in
`Caches.ANewFilesFirstReadIsOneRoundTrip`, which allows 30.
