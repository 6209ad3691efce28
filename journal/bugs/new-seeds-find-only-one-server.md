# A server with new seeds found only one of the others

**Found by** a test of moves, once another change had shifted its draws. It had always failed with 20 seeds of 48.

**Symptom.** All three servers had moved, with no node running. One was restarted with the others' new addresses as seeds, and the cluster still did not serve.

**Cause.** A session asks one seed that is not on its map each time that it is lost. After the first had answered it was lost no more, so nobody called the third server.

**Fix.** It goes on to the other seeds for as long as each one adds a server to its map.

**Cost.** A dead seed can delay the watch of the map once more.

**Test.** `AllMoveWithNoClient.OneWithNewSeedsFindsEveryOther`.
