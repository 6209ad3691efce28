# A call that met a stopping service could end as "outcome unknown", though it had not run

**Found by** CI, where `test_a_paused_instance_that_wakes_after_its_successor_serves_nothing` failed. It then failed 1
of 100 runs on two busy cores.

**Symptom.** An instance that had been replaced, or was stopped in order, ended just as a client called it. The call
never ran, and the successor was ready, but the client waited 1.5 s and reported an unknown outcome.

**Cause.** There were two. A client pings an idle channel before it sends a call that cannot be repeated. The instance
answered the ping, and its program exited before the request came. Only the kernel's destructor told clients which calls
had not started, and a Python program with a daemon thread never runs it. Even that skipped channels that had just been
opened. Second, the instance waited only for calls that had reached its guard. One that was still waiting for the check
of the clock was cut off as if it had started.

**Fix.** A user's service says goodbye on all its channels when it closes its port, before `serve` returns. Before that
it waits for every request that it has taken.

**Cost.** A reply that is lost for over 300 ms can no longer be asked for again from a program that lives on after
`serve`.

**Test.** `UserServices.ACallThatMeetsACleanStopHasADefiniteOutcomeHoweverTheProgramEnds` moves a call through the stop
in steps of 250 µs. Without the fix 7 of its 80 rounds failed, with each seed, and both causes showed. The system test
is unchanged.

**Wrong guesses.** That this was all. The check of the fix reordered packets, and the goodbye overtook a refusal that it
counted as a started call. A refused call now counts as not started, which the next test in that file shows.
