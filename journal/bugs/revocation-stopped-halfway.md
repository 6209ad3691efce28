# A revocation stopped halfway, or never finished

**Found by** an outside test of sharing. 0.5.0 has it.

**Symptom.** A share with 2,000 links that 300 users had listed could not be revoked, nor shared again. With servers paused, a revocation gave a definite error though the guests had been cut off. A caller that lost its lock meanwhile still ended the shares.

**Cause.** The shares ended before the command that revoked the directory, with no record of either half. Each try told every group of every grant from the start, and had 4 s.

**Fix.** See [finishing a revocation](../finishing-a-revocation.md).

**Cost.** Two more commands for each revocation, and three more reads of the store for each step that has a grant.

**Test.** `Grants.TheServersFinishARevocationWhoseCallerHasGone`, `Grants.TheLinksThatAUserHasListedEndInBlocksAndEachByItself` and `FencedCallers.ARevocationThatAFenceOvertakesEndsNoShares`.
