# The outside check forgets a server that came and went

**Found by** one failure of `system.promises`: a lock's holder got `EIO`, "though no fault hindered it".

**Cause.** The fault joined a fourth server, parted the network two against two, and retired the same server. The record had the groups' members only from before and after, when that server was in none.
So the holder seemed to be with a majority of every group. The new server's log shows that it led four groups from the other side, and revoked the lock as it should.

**Fix.** The record also has the members as they were after the join.

**In the same run,** a read gave one writer's mapped stores on another's version. That is what a local disk gives, and now the mount too. The check's dying mapper has a name of its own, so its bytes stay exact.
