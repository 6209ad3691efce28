# The test of servers that all move raced a node's start

**Found by** CI.

**Symptom.** The workstation never found the servers.

**Cause.** An idle node first calls the servers 0.3 to 0.6 s after its start. The test stopped them as soon as the node
had joined, so on an idle machine none of them had heard of it. With all three stopped at once, 32 runs of 32 failed,
and none failed once a server knew the node.

**Fix.** The test waits until a server has recorded the node. Its limit is unchanged. A workstation now also calls 50 ms after its start, which leaves that and the
tenth of a second in which a server saves it. Calling at once left a channel to every server when all started together.

**Cost.** None.

**Test.** `tests/system/test_new_addresses.py`. `Moves.SoDoesANodeThatHadOnlyJustStarted` stages the window.
`EvenIfTheClusterHadOnlyJustBeenFounded` does the same in a cluster's first second, and is expected to fail.

**Wrong guesses.** That the record had been lost in the 100 ms between saves.
