# `restore --at` trusted history that 0.5.0 had swept

**Found by** a reading of an earlier fix.

**Symptom.** If the cluster's retention was raised with the upgrade or soon after, files that had been replaced were taken for new ones, and removed.

**Cause.** 0.5.0 left no note of its sweeps, and the present retention stood in for that.

**Fix.** Each server remembers the shortest retention that it has seen in any roster, including the one on its disk. A group's first command after the upgrade stores the bound that follows from it.

The first try looked at the server's own record as it announced itself. That has the new setting already, since the server's first map is made from its own file.

A retention that was raised under 0.5.0 has left no trace, and that release had the same fault.

**Cost.** If the servers had different retentions, the shortest counts for changes before the upgrade.

**Test.** `OldCommands.TheirHistoryIsTrustedOnlyForTheRetentionThatTheyHad`.
