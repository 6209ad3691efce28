# A service waits 40 s for its lost attempt's units

**Found by** the independent review of the tests and the manual, which had made it an exception to promise 5.

**Symptom.** A service that `--uses` a limit with no units to spare starts again only 40 s after its processor is lost.

**Cause.** A processor that is only cut off runs its tasks for 30 s more, so the queue withholds their units. Handing them to the next attempt at once could exceed the limit.

**Fix.** A service's processor renews its units every 250 ms, and kills it 1.93 s after the last renewal. The queue hands them on after 2.4 s. The first renewal comes before the start, so a late order starts nothing.
It also shows the leader that this processor keeps the short lease, which one of 0.4.0 does not.

**Why not 3 s.** The port's lease of 1.5 s begins only when the successor registers, and a program gets 1 s to start, which leaves 2.5.

**Cost.** An outage of the run group that lasts over 1.6 s restarts such services. A change of leader does not. While the leader waits for that lease, which is 0.7 s longer than the silence, other attempts' failures wait to be recorded.

**Test.** `tests/run/service_units_test.cc`.
