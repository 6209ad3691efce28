# `wick recover` dates the loss from the restore, and not the backup

**Found by** the independent check of recovery, upgrade and authority in release 0.3.0.

**Symptom.** Backups were started on new machines, and went on until a witness called. The command then warned only of changes after the restore, so
older revocations were lost and not repeated.

**Cause.** It gave the time of each group's last entry, and the restored servers had logged entries of their own.

**Fix.** With a witness, it gives no time, and says that everything since the copies were made is lost.

**Wrong guesses.** The end of the last term before the witness's point looks like the time of the fork. It is too late if the copies held an election
while the real servers still ran.

**Cost.** The operator must know when the backup was made.

**Test.** `test_it_serves_nothing_old_to_a_machine_that_has_seen_more` in `tests/system/test_old_disks.py`.
