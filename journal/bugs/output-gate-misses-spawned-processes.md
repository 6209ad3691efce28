# After a clock stop, a spawned process saves what it made from an old name

**Found by** comparing the manual's exceptions with the promises.

**Symptom.** In the simulator, a processor was paused with its clock stopped. A spawned process then read an outdated name, and the file that it
made from that was saved.

**Cause.** A change finds [its gate](../stopped-clocks.md#what-a-job-makes-before-the-first-packet) by the attempt's fence, and a spawned process has none. Reservations, locks
and the replies of a service that runs as a job do not pass the gate either.

**Open.** No fix has been tried.

**Test.** `StoppedClock.NorDoesAFileOfASpawnedProcess` in tests/run, which is expected to fail. The other cases have none.
