# A removed user's service answers for a moment longer

**Found by** the independent checks, as a lead. It repeated four times of four, with a Python service on a workstation.

**Symptom.** The service answered other users' calls for 0.3 s after `wick user remove` had returned.

**Cause.** A service holds its port under a lease of 1.5 s, which it renews every 0.4 s with its owner's pass. Only the refused renewal
tells it of the removal.

**Still open.** The locate group does not know whose each port is, so every removal would have to wait out the lease. That was not done:
the wait would also hide a late effect from every test that checks a removal as soon as it returns.

**Test.** `Removal.EndsTheUsersOwnServiceAtOnce`, which is expected to fail. It also checks that the service has stopped after 1.5 s.
