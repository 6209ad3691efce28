# Backups that were made in turn lose files of which `wick recover` does not warn

**Found by** the independent check of the operator's tools in release 0.3.0.

**Symptom.** Five servers were backed up one after another, and all restored. 38 of 100 files that were older than the time in the warning had no
bytes. If the command started the servers itself, it could say that nothing was missing.

**Cause.** It dated the loss by each group's newest log, but a file's bytes are as old as their own servers' data. And it planned before the servers
had told each other whose disks were old.

**Fix.** Servers say whether they started with old data, and of what time. If two or more are old, blank or left out, the name groups' loss is dated
from the oldest data. The command compares their witnesses itself.

**Cost.** The warning may be earlier than it need be.

**Test.** `Eras.TheLossIsDatedFromTheOldestOfBackupsThatWereMadeInTurn` in `tests/replica`.
