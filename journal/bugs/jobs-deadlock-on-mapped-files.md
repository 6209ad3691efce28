# Two jobs deadlocked as they released mapped files

**Found by** comparing the manual's exceptions with the promises.

**Symptom.** Both jobs were still running after two minutes, and a listing of one's folder got no answer.

**Cause.** A job gives a claimed directory back only once its own releases have ended, so that nothing overtakes a close. A release that saves
into a directory which another job has claimed waits for that job to give it back.

**Why earlier tries missed it.** The close of a changed file gets a claim or a pending version, which prevents the cycle. The file must be unchanged at its close, and be written only afterwards.

**Fix.** A job's mount now does what a workstation's did: it saves a pending version before it answers the first page of a file that has no descriptor left.

**Still open** for logs and for files that have been locked, whose early save could publish a part of the pages.

**Cost.** One more commit for such a file.

**Test.** `tests/system/test_unmapping_jobs.py`.
