# A dead writer's large upload keeps its space for 3 days

**Found by** comparing the list of promises with the changelog. Release 0.1.0 promised 5 minutes.

**Symptom.** An unfinished upload of 16 MiB or more stays on two servers for 3 days after its writer was killed, unless the disk is nine
tenths full.

**Cause.** Its holders hear only silence, as they do from a laptop that is asleep. Such a writer no longer has the bytes, so erasing them
loses [its file](open-files-do-not-outlive-a-pause.md).

**Why it is open.** No sign of death is sure. A closed port at the writer's address is also what a sleeping machine's address shows once
another machine has it, and a machine that has lost power gives no sign at all. Space that comes back late costs less than a lost file,
and it is taken back as soon as it is needed.

**Cost.** Disk space.

**Test.** `Space.ALargeUploadGoesSoonAfterItsWriterHasDied` in `tests/file`, which is expected to fail.
