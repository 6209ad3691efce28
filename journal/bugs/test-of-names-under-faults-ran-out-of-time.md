# The test of names under random faults ran out of time

**Found by** running the whole suite over and over on a busy machine.

**Symptom.** Under the sanitizers, `RandomFaults.NamesKeepTheirPromises` reached the limit of 600 s that every test has.
It took 294 s in a quieter run.

**Cause.** It only computes, and ran its four seeds in a row, so a machine that gave it half a core was enough.

**Fix.** Each seed is a test of its own, with the same faults and checks. Each must now abandon a transaction, where one
in all was enough. They abandon 245 to 314.

**Cost.** None.

**Test.** `Seeds/NamesUnderFaults.KeepTheirPromises` in `tests/directory/random_faults_test.cc`.
