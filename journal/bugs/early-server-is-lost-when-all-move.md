# A server that joined early is lost when all servers move

**Found by** the independent check of the core.

**Symptom.** Twelve servers, whose founder had been retired, all moved at once. Three never came back, and six groups had no leader for good.

**Cause.** A server outside the locate group starts with only the map of its joining, and ignored rumours of servers that were not on it. It
also stopped beckoning a session that had called, although it had given that session no map, and perhaps had got no useful rumour yet.

**Fix.** Until it has a roster, a server takes the latest rumours as seeds, and goes on beckoning.

**Cost.** None.

**Test.** `AllMove.AServerThatKnowsOfNoOtherFindsThem` in tests/locate.
