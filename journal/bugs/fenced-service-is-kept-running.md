# A service that was fenced is kept as running by the next leader

**Found by** the independent check of the core.

**Symptom.** A service's processor stalled for 1.5 s, and the run group's leader was lost just after it had fenced the
service. The service woke and kept its port, but could never save again, and was not started anew.

**Cause.** A loss was kept only in the leader's memory until its fence was raised. A dead processor's losses follow from
its stored `down` flag, but a silent service is given up without that flag.

**Fix.** The placement is stored with its loss before the fence, and a new leader finishes what it finds so.

**Cost.** One more record in the commit that already preceded the fence.

**Test.** `BesideServices.OneThatWasFencedStartsAgainAlthoughTheLeaderIsLostMeanwhile` in tests/run.

**Wrong guesses.** The test first waited for each refused save in turn, and so learned of the fence only after the loss
had been recorded.
