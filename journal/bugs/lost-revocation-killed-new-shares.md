# A lost revocation killed new shares on the pool

**Found by** an outside test of sharing. 0.5.0 has it.

**Symptom.** A recovery went back to before a revocation. A share of that folder that was given afterwards worked in commands, but jobs got `EACCES`.

**Cause.** The register gave the same anchors the same number, which the processors still counted as ended.

**Fix.** A share that is given after a recovery gets a new number, and so does all that is got through it. The other way was for clients to forget their marks in a new era. But a mark is all that hides what they have cached under that grant, and processors of 0.5.0 would not do it.

**A regression,** which a check of upgrades found, is mended. The first fix passed over every earlier number, even at the upgrade of a cluster that had once been recovered. A folder that was entered earlier then had another grant than its neighbours, and renames between them gave `EXDEV`.

**Cost.** Processors cache a tree once more if it was shared both before and after a recovery. A plain link that the founder makes is no new share, and still has the bug until the folder is revoked again.

**Test.** `Grants.AShareAfterARecoveryHasNoNumberThatALostRevocationHasEnded`.
