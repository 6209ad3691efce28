# Jobs' logs escaped quotas

**Found by** an outside test of quotas.

**Symptom.** An account that was over its quota could keep 34 MiB of logs for each attempt, without end.

**Cause.** Logs were exempt on purpose, since a log may be all that says why a job failed.

**Fix.** A tree refuses logs once they and the bare files pass its quota by themselves, by 64 MiB. So an account takes at most about twice its quota and that.
The processor then sends only the end of each piece, since it would otherwise upload the whole backlog every 1.4 s.

**Options that lost.** Refusing logs as soon as the tree is over would fail the frames of an artist whose home is full, though they save into a show. Dropping the log and calling the task a success would break the promise that a finished task's log is saved.

**Cost.** Past that point, a task that prints much fails as one that cannot save.

**Test.** `Logs.AreRefusedOnceTheyAreFarOverTheQuotaByThemselves`.
