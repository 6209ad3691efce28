# A failed retry hides that a lost attempt may have changed the outputs

**Found by** the independent check of jobs in release 0.3.0, as a lead.

**Symptom.** An attempt was lost after its outputs' commit, and its retry exited with 1. The job reported a plain failure, which promises the old versions.

**Cause.** Only the last attempt decided the result.

**Fix.** A task with declared outputs that does not succeed has an unknown outcome if any attempt was lost since it was last queued by hand. The message gives the last status too.

**Cost.** Nothing tells how far the lost attempt had got, so such a job gives 123 even if its outputs are unchanged.

**Test.** `tests/run/retries_test.cc`
