# A server of 0.3.0 ignores the new root in a renewal

**Found by** the independent check of upgrades.

**Symptom.** A user's root was removed and made again, and the user was renewed while 0.3.0 led the `locate` group. A later `wick user remove` warned that the root had been removed, and left the new one working.

**Cause.** The gate is in the leader. One of 0.3.0 does not know the request's field, and drops it.

**Fix.** None yet. The reply shows that the root was not recorded, but by then the old login has ended, so failing would shut the user out until the upgrade. An operation of its own,
which 0.3.0 would refuse, is the cure. A second renewal after the upgrade records the root.

**Cost.** None.

**Test.** None, since the tests have no server of 0.3.0. It was seen with that release's build.
