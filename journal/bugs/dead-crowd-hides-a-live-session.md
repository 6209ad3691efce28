# Servers that all move just after a crowd was killed do not find each other

**Found by** the independent check of the fixes to locating.

**Symptom.** Forty sessions were killed, a later one lived on, and all servers moved within a minute. No group got a
leader in 6 runs of 6. It passes 70 s later, or beside an older node.

**Cause.** By reading, servers share the eight watchers that have lasted longest, and a dead one counts until its watch
ends. Sparing a crowd its first renewals made that likelier.

**Open.** No fix has been built. Giving some places to the watchers that were heard last would not be enough, since a
crowd renews its watches too, and short commands would then fill the other servers' tables.

**Cost.** None.

**Test.** `AllMove.NorDoesACrowdThatHasJustBeenKilled` in tests/locate, which is expected to fail.
