# Almost any fault excused any failed call

**Found by** a reading of the two judges in release 0.3.0.

**Symptom.** None, which was the trouble. The outside check let a bad network excuse every failure, a partition even clients that were with the majority, and any harmed processor any job.
`wick verify` excused every timeout before its last pass. Both timed moves only while nothing else was wrong.

**Cause.** The records did not say what a call had needed.

**Fix.** A failed call now records its workstations and its jobs' processors, and a partition its two sides. `wick verify` records each client's timeout, and judges a failure by
the faults of the 5 s before it. Its random faults follow each other so closely that two servers are nearly always harmed within 5 s, so a trial ends with one server and one processor away for 14 s.
Both judges time a move meanwhile.

**Wrong guesses.** Under a delay of 0.4 s, mounts' reads failed after only a second. That is the manual's rule for a mount whose earlier call has timed out.
A simulated cluster of five stalled with two servers down and a third restarted. The trials' servers had no memory for batons, so no trial had ever used one. Now they have.

**Cost.** A trial takes 14 s longer.

**Test.** `Excuses` in `tests/system/test_promises.py` and in `tests/cluster/rules_test.cc`.
