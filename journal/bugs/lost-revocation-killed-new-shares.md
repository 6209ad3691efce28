# A lost revocation killed new shares on the pool

**Found by** an outside test of sharing. 0.5.0 has it.

**Symptom.** A recovery went back to before a revocation. A share of that folder that was given afterwards worked in commands, but jobs got `EACCES`.

**Cause.** The register gave the same anchors the same number, which the processors still counted as ended.

**Fix.** After a recovery the register passes over every earlier number. The other way was for clients to forget their marks in a new era. But a mark is all that hides what they have cached under that grant, and processors of 0.5.0 would not do it.

**Cost.** Each set of anchors that is used gets one more number. A rename between a folder that was entered before the recovery and one that was entered after it may give `EXDEV`.

**Test.** `Grants.AShareAfterARecoveryHasNoNumberThatALostRevocationHasEnded`.
