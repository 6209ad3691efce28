# Under the sanitizers, a sound test could be ended as hung

**Found by** running the whole suite over and over on a busy machine.

**Symptom.** CTest ended `RandomFaults.NamesKeepTheirPromises` after 600 s. In other sanitized runs it had taken 294,
565 and 570 s, and `system.old_disks` 400 s.

**Cause.** The test runs on simulated time, and its real time is all computing. CTest's limit is only there to end a
hang, and was too close for a slow machine.

**Fix.** That limit is 1,500 s for the C++ tests and 1,200 s for the system tests. No test's own limits, timing,
workload or seeds have changed.

**Cost.** A hung test takes longer to show.

**Test.** None.
