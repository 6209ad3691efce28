# Two slewed clocks lost a processor's tasks

**Found by** [an independent check of release 0.3.0](slewed-clock-shows-an-old-name.md).

**Symptom.** With its clock slowed and its server's hurried, by over a tenth together, all its tasks ended as "paused with its clock stopped".

**Cause.** One margin had to cover both time daemons, and a wider one hid real stops.

**Fix.** A machine can tell how far its own clock has been slowed, by `CLOCK_MONOTONIC_RAW`, which stands still in a pause too. That is allowed for exactly, so the margin need cover only the server.

**Cost.** Three readings of a clock in each 10 ms in which packets come.

**Test.** `tests/kernel/slewed_clocks_test.cc` and `tests/run/stopped_clock_test.cc`. No test slews a real clock, since that is the whole machine's.
