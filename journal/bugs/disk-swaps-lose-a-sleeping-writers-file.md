# Disk swaps lost a sleeping writer's file

**Found by** reading the limits of release 0.3.0.

**Symptom.** Status showed no file short of copies, two disks were swapped in turn, and the writer's `close` failed when it woke.

**Cause.** Only a writer made its upload's copies again, and only a live one's upload was counted.

**Fix.** Each holder of a silent writer's upload sees to it that another server has its chunks, and counts the upload as short
until then. The writer looks for a chunk on every server.

**Wrong guesses.** That counting would do. A dead writer's upload would then be short for three days after any restart.

**Cost.** A dead writer's upload is copied too.

**Test.** `ChangingRoster.TheDraftOfASleepingWriterCountsAsShortUntilItHasTwoCopiesAgain`.
