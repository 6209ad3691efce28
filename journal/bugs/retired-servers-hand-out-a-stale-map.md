# Retired servers hand out a stale map

**Found by** the independent check of the operator's tools.

**Symptom.** With the old processes left running after retirements, 1 to 4% of commands' saves, and up to 40% of a
mount's, were acknowledged and could never be read. Once commits refused such servers, those saves failed instead: 9 of
60.

**Cause.** Nobody told an expelled server anything, it went on answering for the map, and a watch stayed with any
server that answered. A save could not take in a server that it heard of while it waited.

**Fix.** Servers compare maps once a second, so one that is out hears of it. It then hands out no map, watches leave
it, and it stops once no group counts on it. A client prefers a server that is in touch for its first map, which covers
one that wakes after all its peers have gone. A save that is short of servers looks at the map again. Stopping at once
was passed over: a group may still need that server's vote.

**Cost.** One small call a second for each server. With no majority anywhere, a client waits up to 0.5 s for its first
map.

**Test.** `ChangingRoster.*` in the simulator, with random joins, retirements, expulsions and blank disks under
long-lived clients, new ones and open drafts; `test_leaving.py`.
