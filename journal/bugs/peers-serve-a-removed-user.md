# Peers' caches serve a removed user

**Found by** comparing the manual's exceptions with the promises.

**Symptom.** By reading, a removed user who noted a large file's capability can still fetch the chunks that other nodes have cached. Wick's own
client asks a holder first, and is refused there.

**Cause.** A peer is asked by a hash of the file's read check, and checks only that its own capability is still good.

**Open.** No fix has been tried. A peer would have to get a verdict on each caller's pass. Revoking the file ends it.

**Test.** None. It takes a client that is written to misuse the protocol.
