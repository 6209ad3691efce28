# Commands hid the only node from servers that had all moved

**Found by** the simulated tests of moves.

**Symptom.** The servers stayed apart if a node was in its first minute among many commands, or many programs had just been killed.

**Cause.** Servers tell each other of their eight longest-lived watchers, and those were the programs that had since ended.

**Fix.** A node's token says that it is a node's, and nodes go first.

**Still open.** Eight dead nodes can still hide a live one. With no client, nobody knows two of the new addresses.

**Cost.** A node's token has 40 random bits, not 48.

**Test.** `AllMove.NorDoLongerOnesInItsFirstMinute` and `NorDoesACrowdThatHasJustBeenKilled`.
