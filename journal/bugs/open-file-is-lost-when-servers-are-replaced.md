# A file that is being written is lost when servers are replaced

**Found by** the independent check of the operator's tools.

**Symptom.** A large open file failed at its close after its two servers had been retired, or given blank disks, one at
a time.

**Cause.** A draft chose its servers once. No catalogue lists its chunks, so nothing copied them.

**Fix.** The writer follows the roster. It moves its chunks off a server that is leaving, which waits for that. When a
server has restarted, the writer asks which chunks it still has, and sends the others again. It also copies them off a
server that has been silent for a minute.

**Cost.** One call for each 256 MiB of an open file after a restart.

**Test.** `ChangingRoster.ADraftOutlivesTheDisksOfAllItsServers`,
`ChangingRoster.ADraftIsCopiedOffAServerThatStaysDown`, `ChangingRoster.NoSaveFailsOrIsLost`,
`Departures.ALargeDraftMovesOffItsServersBeforeTheyRetire`.
