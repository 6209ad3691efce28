# Commands that have ended crowd out the node that could rejoin the servers

**Found by** the independent check of the core.

**Symptom.** Three servers and one workstation ran beside many commands of about a second. When all the servers moved, one was never found,
and no group had a leader again.

**Cause.** A node watches two servers, and the third knows it only from a sample of their watchers. That was the eight with the lowest
tokens, and a command counted as a watcher for 70 s after it had ended. Such commands could also fill the whole table.

**Fix.** A server ends a session's first watch after 3 s, so a renewal shows that the session lasts. The sample is of those that have lasted
longest, and a crowded table drops those that never renewed.

**Not chosen.** Asking whether a watch's caller is still there: a killed command says nothing, and a shard does not tell the first loop.

**Still open.** In a node's first minute, commands that last over 3 s count as much as it does.

**Cost.** Two more calls for each session that lives for 3 s.

**Test.** `AllMove.CommandsThatHaveEndedDoNotCrowdOutTheOnlyNode` in tests/locate. `NorDoLongerOnesInItsFirstMinute` is expected to fail.
