# The generated disk test missed known bugs

**Found by** running `ColdFaults` on release 0.3.0.

**Symptom.** It showed neither the hole that a failed sync leaves in a log, nor the giving way that leaves a file on one machine.

**Cause.** It failed no log's sync, and looked at machines only at the end. The simulator also took a lost page for written as soon as it was written again.

**Fix.** Each seed draws only some kinds of fault, logs' syncs fail too, and machines are checked after each step. On 0.3.0, 10 of 90 seeds now show the hole,
about one in eight the file on one machine, and a few the copies that failed syncs lose.

**Wrong guesses.** A long outage hid the hole: each failed sync may still reach the simulated device, and one of 300 always did.

**Small files.** No seed of 90 with old disks as its only fault showed those that 0.3.0 loses after them. So `SoDoTheOnlyTwoCopiesOfSmallFiles` draws only small files, with two copies, and flushes
the indexes after the snapshot. With that fix's replay and search taken out, 6 of its 6 seeds fail.

**Cost.** None.

**Test.** `ColdFaults.EveryCountedCopyOutlastsAColdStart`, with `WICK_SEEDS`.
