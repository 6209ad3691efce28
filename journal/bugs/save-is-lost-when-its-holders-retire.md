# A save is lost when its holders retire before its commit

**Found by** the outside check of release 0.1.0.

**Symptom.** A save whose servers were retired between its upload and its commit was acknowledged, with one copy or
none.

**Cause.** The roster and the commit are in different groups, and the commit took any genuine receipt.

**Fix.** Each name group commits the servers that are leaving, and refuses their receipts. A retiring server has every
group commit that before it counts its files. See [departures and owners](../departures-and-owners.md).

**Cost.** Retiring and expelling need every name group to be working.

**Test.** `Departures.*`, `ChangingRoster.NoSaveFailsOrIsLost`.
