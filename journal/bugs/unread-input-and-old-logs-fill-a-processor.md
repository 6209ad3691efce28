# Unread input and old logs fill a processor's memory

**Found by** the outside check of release 0.1.0.

**Symptom.** A processor grew by gigabytes while commands did not read their input, and then refused large requests.
Processes that ended together kept 1.5 GiB of logs.

**Cause.** A blocked write of input had no deadline, so each repeat by the client added a copy. Ended processes were
trimmed only at the next spawn.

**Fix.** The write gives `timeout` and lets go of its bytes. Ended processes are trimmed every second.

**Cost.** None.

**Test.** `Following.InputThatIsNotReadIsNotKeptForEver` and
`Shares.TheLogsOfEndedProcessesAreTrimmedWithoutAnotherSpawn`.
