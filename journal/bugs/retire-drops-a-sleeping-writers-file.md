# Retirements drop the file of a writer that sleeps

**Found by** the independent check of the roster.

**Symptom.** A mount with a large open file was paused while its servers were retired. The file failed at its close.

**Cause.** Only a draft's writer moved its chunks, and a retiring server waited only for writers that it had heard in
the last 35 s.

**Fix.** A retiring server passes a silent writer's chunks to another server before it counts itself empty. A writer
whose holders have gone asks every server. Waiting for the writer was passed over, since one that had died would hold
up a retirement for days.

**Cost.** A retirement also copies the uploads of writers that have died.

**Test.** `ChangingRoster.ADraftOutlivesRetirementsWhileItsWriterSleeps`.
