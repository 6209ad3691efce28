# A server that moves to a retired server's address is never found

**Found by** the independent check of the core.

**Symptom.** Three servers all moved, one of them to the address that a retired fourth had had. No group had a leader again.

**Cause.** A server that has gone stays on the map with its last address. Sessions took a beckon or a seed at that address for one that
they knew, but never called there.

**Fix.** Only servers that are still in the cluster count as being at an address.

**Cost.** A session that has lost a server it watches may ask once at a seed that has been retired.

**Test.** `AllMove.OneMayGetTheAddressOfAServerThatHasGone` in tests/locate.
