# A starting server hands out the map of its joining

**Found by** the independent check of the operator's tools.

**Symptom.** During a restart or a disk swap, sound files read as corrupt or gone, and saves failed with too few
servers.

**Cause.** A server with no stored roster served the list in its identity file, and clients took a server that a map
lacked for one that had gone.

**Fix.** Such a server passes the question on, and fetches the roster at once. A client that meets an unknown server
asks for a map that lists it.

**Cost.** If the only server that runs has no roster, `wick status` lists only that machine's nodes.

**Test.** `ChangingRoster.ABlankServerHandsOutNoMapUntilItHasHadTheRoster`, `ChangingRoster.NoSaveFailsOrIsLost`.
