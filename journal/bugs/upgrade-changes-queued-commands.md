# The upgrade changes the commands of queued jobs

**Found by** the independent check of jobs.

**Symptom.** A job that 0.1.0 had queued with Python's `f"{frame:04d}"` in its command succeeded after the upgrade with
most frames missing.

**Cause.** Tokens are replaced at each launch, and 0.2.0 reads spellings that used to be text.

**Fix.** A new job's record says that it has all the spellings. Any other is read as 0.1.0 read it.

**Cost.** One more field in a job's record.

**Test.** `Frames.AJobOfRelease01KeepsTheSpellingsThatItWasWrittenFor`.
