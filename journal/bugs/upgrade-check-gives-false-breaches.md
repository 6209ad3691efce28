# The check of upgrades gave false breaches

**Found by** the independent check of the operator's tools, which also tried the fix.

**Symptom.** Three runs of six with `--kill` said that a database was corrupt, or that a read gave what was never written.

**Cause.** The second load put a new database beside the first one's hot journal. The other cause is a guess: clients were killed before a slow call had reached the record.

**Fix.** The check removes the locked files between the loads, and waits 130 s for calls. Neither breach came in four runs. One of those runs took an outage for a lost draft. A look that fails now fails its call, which is then judged as any
failed call is. The independent check of the tests proposed that.

**Cost.** 95 s for each run.

**Test.** None but the check itself.
