# A lookup gave an old release after a folder had come back to its name

**Found by** the independent check of names and calls under faults in release 0.3.0.

**Symptom.** Two trees took turns at the name `live`. A read of `live/lib/f` gave bytes that the path had not had at any time during the read.

**Cause.** A walk asks all the groups that it remembers at once. It used an early answer if the entry just above was unchanged, though a name further up had been away meanwhile.

**Fix.** An early answer counts only if every name above it has shown an unchanged version. A server shows only the last name that it walks, so passing several in one group ends the shortcut.

**Cost.** Such a path takes a round trip for each further group.

**Test.** `Batches.AWalkUsesNoAnswerFromBeforeItsFolderCameBack`.
