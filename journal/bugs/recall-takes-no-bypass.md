# A recall took no bypass, and a live holder lost its lock

**Found by** the independent check of [bypasses](../bypasses.md).

**Symptom.** A mount took a lock through a bypass. Another machine's `flock -n` then got it after 2 s, and the holder got `EIO`. That happened to 6 locks of 27.

**Cause.** A leader hints the holder's address before each try of 500 ms. A hint replaces a silent channel, so no channel was silent for long enough to try another way.

**Fix.** The silence of the channels that hints have replaced counts too. That covers every caller that hints and tries again.

**Cost.** None.

**Test.** `Bypasses.AServerReachesAWorkstationByShortCallsThatEachFollowAHint`. The check's own case then lost 0 locks of 54.
