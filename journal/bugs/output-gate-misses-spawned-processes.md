# After a clock stop, a spawned process saves what it made from an old name

**Found by** comparing the manual's exceptions with the promises.

**Symptom.** In the simulator, a processor was paused with its clock stopped. A spawned process then read an outdated name, and the file that it
made from that was saved.

**Cause.** A change finds [its gate](../stopped-clocks.md#what-a-job-makes-before-the-first-packet) by the attempt's fence, and a spawned process has none. Reservations, locks
and the replies of a service that runs as a job do not pass the gate either.

**Fix.** The gate belongs to the sandbox, and travels in the login that the processor uses for it. The table of gates by fence is gone. A
service's reply passes the gate too, and becomes "outcome unknown" if that is shut. Reservations and locks store nothing, and need no gate.

**Cost.** A spawned process's changes, and each reply of a service on the pool, wait for one packet from a server. Letting the reply go, and
leaving the check to its caller, was not built: a caller cannot tell that the processor was paused.

**Remains.** What the process sends over `--network` or writes into a segment does not pass through the node.

**Test.** `StoppedClock.NorDoesAFileOfASpawnedProcess` and `NorDoesTheReplyOfAService` in tests/run.
