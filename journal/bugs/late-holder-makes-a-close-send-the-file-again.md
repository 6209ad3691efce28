# A holder that was late once makes a close send the whole file again

**Symptom.** A holder of a 1 GiB upload paused for half a second just before the close. The whole file was read back and sent to a third server.

**Cause.** A suspected server goes last in every race. That suits a chunk, which can go anywhere, but not a seal.

**Fix.** A server that has 8 MiB more of the upload than a third does is asked for the seal whatever it is suspected of. If it is dead, that costs 0.5 s.

**Test.** `LateHolders.OneThatHasALargeFileIsAskedToSealItThoughItIsSuspected`.
