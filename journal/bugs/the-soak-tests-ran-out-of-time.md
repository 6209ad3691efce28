# The soak tests ran out of time

**Found by** a whole run of CI beside other work. Under the sanitizers, both cases of `Soak.MemoryAndTablesLevelOff` passed ctest's limit of 900 s.

**Cause.** They are seeded simulations that only compute, and had taken 673 and 718 s in the last good run. They also run at idle priority, so any other work on the machine fails them. The code had not got slower: the plain build took 160 and 180 s, against 172 and 183 before.

**Fix.** ctest's limit for the C++ tests is now 2,400 s. It only ends a hang: no test's workload, seed, simulated deadline or assertion changed. Nobody else has checked this change.
