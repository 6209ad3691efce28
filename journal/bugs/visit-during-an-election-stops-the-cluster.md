# A visit to a copy stopped the cluster after an election, or beside a dead server

**Found by** the project's own list of known issues.

**Symptom.** Every call was refused until `wick recover --excuse`, though the real cluster had run throughout.

**Cause.** Each election counted as a break, in which changes might have been lost. And a point of a later era might have come from any absent server's recovery.

**Fix.** An election is a break only if its winner has started since the last entry, as a server that goes back must. An era's number names its first heir, so a point is a copy's if that server has been heard in the old era since.

**Wrong guesses.** The number first had a bit for each heir, and every heir had to be absent. An heir that had joined later was not in the old roster, so a real recovery passed for a trial, as the independent check of this fix found.
Asking that none had been heard still failed one run in six, probably since a newcomer's bit can be another's.

**Cost.** Eight bytes in a term's first entries. If a majority goes back within 3 s beside a server that runs on, only the witness is refused. Two recoveries within 67 ms are no longer ordered by the clock.

**Test.** `CopiedCluster.NorDoesOneWhoseVisitFellIntoAnElection`, and `test_nor_in_one_that_has_lacked_a_server_ever_since` in `tests/system/test_trial_copy.py`. Its neighbour no longer skips after an election.
