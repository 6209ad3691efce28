# Draining stops services that have nowhere to go

**Found by** a reading of the run service, in the independent check of the core.

**Symptom.** A processor with two services was drained, and the pool had room for one. Both were stopped, and one stayed
down.

**Cause.** Each service was tested against the same free room.

**Fix.** The room that is meant for one service is not offered to the next.

**Still open.** The scheduler does not know where the room was meant to be, so a small service can take what a large one needed. No fix has been
tried. The test after the one below is expected to fail for it.

**Cost.** None.

**Test.** `BesideServices.DrainingStopsOnlyAsManyAsFitElsewhere` in tests/run.
