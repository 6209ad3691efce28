# A copy of the servers' folders draws the running cluster's clients

**Found by** a review of [the fix for servers that all move](all-servers-move-and-tell-nobody.md), and then shown with real servers in
network namespaces.

**Symptom.** Copies of the servers' folders were started on other machines, as one might to try a restore. They could not reach the real
servers, but running workstations went over to them. Files that had been saved since were then `not_found`.

**Cause.** A copy holds the same keys as its original, and beckons from a later address. A session took that for a move, without asking
whether the servers that it knew were still there.

**Fix.** A session follows a beckoner only if no server on its map answers. It remembers one that it has heard beside its original, so that a
later outage does not hand it over. It asks through a kernel of its own, since a mere hint would steer its other calls to the copy.

**No fix is possible** for a copy that starts while a client hears none of the originals. That is exactly what a move looks like.

**Cost.** When all servers move at once, sessions follow 0.7 s later.

**Test.** tests/locate/copies_test.cc, where that last case is expected to fail.

**That was wrong.** A copy lacks what the client has seen since, and [a point](../one-history.md) shows that. The last case now passes.
