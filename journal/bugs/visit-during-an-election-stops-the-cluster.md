# A visit to a copy stopped the cluster after an election, or beside a dead server

**Found by** the project's own list of known issues.

**Symptom.** Every call was refused until `wick recover --excuse`, though the real cluster had run throughout.

**Cause.** Each election counted as a break, in which changes might have been lost. And a point of a later era might have come from any absent server's recovery.

**Fix.** An election is a break only if its winner has started since the last entry, as a server that goes back must. An era's number has a bit for each heir, so a point shows whether the absent servers alone can have begun it.

**Cost.** Eight bytes in a term's first entries. If a majority goes back within 3 s beside a server that runs on, only the witness is refused. Two recoveries within 67 ms are no longer ordered by the clock.

**Test.** `CopiedCluster.NorDoesOneWhoseVisitFellIntoAnElection`, and `test_nor_in_one_that_has_lacked_a_server_ever_since` in `tests/system/test_trial_copy.py`. Its neighbour no longer skips after an election.
