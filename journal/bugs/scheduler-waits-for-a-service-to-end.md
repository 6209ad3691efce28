# The scheduler keeps room for a job that must wait for a service to end

**Found by** the independent check of the core.

**Symptom.** The processor that was left to empty for a large job ran a service, so it stood idle for good and the job
never started. Likewise, a job that needed all of a limit's units, of which a service held one, kept the other units
from every later job. A seventeenth service kept a processor idle too.

**Cause.** These rules asked whether the job could start if nothing else ran, but a service does not end.

**Fix.** Each processor and limit counts what is held by services that have run for 10 s, and the rules leave that out.

A service that ended a little after its 10 s then restarted on the emptiest processor, which is the held one, and the hold moved again.
A service now takes that processor only if no other has room.

**Cost.** Room is still kept in vain for a service's first 10 s, and for as long after a change of leader. The tests wait that out. A job that fits only once such a service has gone has nothing kept for it until then.

**Test.** The first five of `BesideServices` in tests/run.

**Wrong guesses.** The first fix counted every service from its start. The independent check of that fix showed that one
which kept failing then restarted on the held processor, and so moved the hold each time.
