# A removed user's service answers for a moment longer

**Found by** the independent checks, as a lead. It repeated four times of four, with a Python service on a workstation.

**Symptom.** The service answered other users' calls for 0.3 s after `wick user remove` had returned.

**Cause.** A service holds its port under a lease of 1.5 s, which it renews every 0.4 s with its owner's pass. Only the refused renewal
tells it of the removal.

**Fix.** A service already checks each caller's pass under the locate group's cache lease, for which a removal waits. It now checks its
owner's pass too.

**Not chosen.** The account could record its ports, and a removal wait out their leases. That stores more, takes 1.5 s, and trusts the
service just as much.

**Cost.** One more cached verdict, which comes with the first caller's.

**Test.** `Removal.EndsTheUsersOwnServiceAtOnce`.
