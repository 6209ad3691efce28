# A scrub passed records whose headers were damaged

**Found by** the independent check of the operator's tools after release 0.3.0.

**Symptom.** After a clean scrub, a file was lost when its indexes were rebuilt.

**Cause.** The scrub read only the chunks, but a replay passes over a record with a bad header.

**Fix.** A scrub, and each read that lets another copy go, checks the header too. Ordinary reads do not, so the bytes can still be
fetched.

**Cost.** 80 more bytes for each chunk.

**Test.** `ColdCopies.AScrubMendsARecordThatNoRebuiltIndexWouldList`.
