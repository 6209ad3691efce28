# Draining stops services that have nowhere to go

**Found by** a reading of the run service, in the independent check of the core.

**Symptom.** A processor with two services was drained, and the pool had room for one. Both were stopped, and one stayed
down.

**Cause.** Each service was tested against the same free room.

**Fix.** The room that is meant for a service is reserved until it starts again.

**Wrong guess.** At first that room was only not offered to the next service. The scheduler did not know of it, so a small service could take what a large one needed.

**Cost.** The room idles while the old instance stops.

**Test.** `BesideServices.DrainingStopsOnlyAsManyAsFitElsewhere` in tests/run, and the one after it.
