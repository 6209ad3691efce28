# A third copy went to a disk that had just filled

**Found by** `test_status_says_when_they_have_stopped`, once, under AddressSanitizer.

**Symptom.** The test fills a disk to 81%, saves a file at once, and waits for it to be short of its third copy. The log of the
failure was not kept.

**Cause.** The leader's survey of the disks may be 1.5 s old, and the taker's own measurement 1 s. If both came before the
filling, the copy was made. On a quick machine the first survey precedes the first audit, when no server takes third copies, which
hides this. It is the only cause found: the test itself passed 50 runs on a loaded machine, but the same steps fail in the
simulator once the cluster has run for a few seconds.

**Fix.** A server measures its disk afresh for each write of a third copy.

**Cost.** One `statvfs` for each such write.

**Test.** `Room.NoThirdCopyGoesToADiskThatHasJustFilled`.
