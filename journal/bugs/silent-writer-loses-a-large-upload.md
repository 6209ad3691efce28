# A silent writer lost a large upload long before three days

**Found by** the independent check of the mount after release 0.3.0.

**Symptom.** A file of 100 MiB was in no history after an outage of 90 s that began during its `close`. Another was lost in a
pause of five minutes, after its upload had once gone round two servers.

**Cause.** Only an unsealed blob with 16 MiB on that very server was kept for three days.

**Fix.** The writer says that its upload is large, and each holder stores that until the upload is released or a group lists it.

**Cost.** A large upload whose writer dies between its seal and its commit keeps its space for three days too.

**Test.** `Space.ALargeDraftOutlivesAPauseBetweenItsSealAndItsCommit` and
`ALargeDraftOutlivesAPauseThoughOtherServersHaveALittleOfIt`.
