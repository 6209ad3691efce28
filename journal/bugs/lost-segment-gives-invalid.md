# A segment that had gone gave `invalid`

**Found by** the outside check.

**Symptom.** Spawning with a segment from before its processor's restart gave `invalid`.

**Cause.** A processor has a new port after each start, and took the segment for another processor's.

**Fix.** For a segment of another port, the client asks whether anybody serves that port, and gives `not_found` if
nobody does.

**Cost.** None.

**Test.** `ObjectsTest.ASegmentIsFoundFromAnyNodeUntilItsProcessorRestarts`.
