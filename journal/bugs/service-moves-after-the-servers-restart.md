# A sound service was fenced and moved after all servers restarted

**Found by** the outside check, in runs of many crashes of all servers.

**Symptom.** After 3 such crashes in 96, a pool service's `fsync` gave `EIO` for up to 3 s, and the service was
then started on another processor.

**Cause.** A call on a new channel waits until the processor knows that its clock has not stopped. With only new servers
as witnesses, that takes as long as its longest lease, which is 2 s for a claim. The run service gives a service up when
its requests for a sign of life go unanswered for 1.5 s.

**Fix.** A sign of life rests on no lease, so it does not wait for the clock. The same load then moved no service in
99 crashes.

**Cost.** None.

**Test.** `tests/run/clock_check_test.cc`.

**Wrong guesses.** That a lost change had barred the service's mount for good. The errors lasted only until the
processor's next pulse.
