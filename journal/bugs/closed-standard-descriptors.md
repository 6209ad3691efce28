# Commands took their own descriptors for closed standard ones

**Found by** the independent review of release 0.1.0.

**Symptom.** `wick run -- cat <&-` hung, and `wick mount` with all three closed exited with 0 and left nothing mounted.

**Cause.** The first descriptors that the command opened got the free numbers.

**Fix.** Each closed one is first filled with `/dev/null`, opened in the wrong direction so that using it still fails.

**Cost.** None.

**Test.** `tests/system/test_standard_descriptors.py`.
