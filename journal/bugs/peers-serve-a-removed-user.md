# Peers' caches serve a removed user

**Found by** comparing the manual's exceptions with the promises.

**Symptom.** By reading, a removed user who noted a large file's capability can still fetch the chunks that other nodes have cached. Wick's own
client asks a holder first, and is refused there.

**Cause.** A peer is asked by a hash of the file's read check, and checks only that its own capability is still good.

**Fix.** A peer gets a verdict on the caller's visitor pass. Processors now show one too, which only peers accept.

**Cost.** One verdict for each pair of peers, which stays cached under the locate group's lease. While that group has no leader, peers
refuse, and readers go to the holders.

**Test.** `Removal.EndsFetchingFromPeers`.
