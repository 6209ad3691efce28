# A reader filed one holder's map under the other

**Found by** `PeersOnAnySeed.ATileFromAPeerTakesOneRoundTrip`, which failed on 15 seeds of 180.

**Symptom.** For about 100 ms a reader took every other tile from a holder, although a peer had them.

**Cause.** A first read waits for a new channel, so the second holder is asked too, and may answer first. Its map was stored as the tracker's, and lacked the tracker's chunks.

**Fix.** Only the tracker's map is kept. While the tracker is down, each of its tiles costs a referral.
