# A test that was expected to fail passed for any failure

**Found by** a reading of the tests of release 0.3.0.

**Symptom.** If such a test's cluster did not even start, it was still skipped as a known bug.

**Cause.** `known_bug` caught every failed assertion.

**Fix.** Only a failure of the test's last statement counts, which is the one that shows the symptom.

**Cost.** None.

**Test.** The marked tests themselves.
