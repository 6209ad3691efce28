# Two jobs may deadlock as they release mapped files

**Found by** comparing the manual's exceptions with the promises.

**Symptom.** By reading, both jobs wait out the timeout and fail. No run has shown it.

**Cause.** A job gives a claimed directory back only once its own releases have ended, so that nothing overtakes a close. A release that saves
into a directory which another job has claimed waits for that job to give it back.

**Open.** No fix has been tried.

**Test.** None. Two jobs that unmapped together, with packets delayed by 10 or 30 ms, ended well in every order of opening, writing and closing
that was tried. The simulator has no mount.
