# An output that was moved in from `/tmp` looked older than what was built from its old version

**Found by** the independent check of [the fix for outputs' times](new-version-bears-an-old-time.md).

**Symptom.** `make` kept what had been built from the old version while the task ran. The same happened if the task had changed over 65,536 names.

**Cause.** `mv` between file systems sets the time, and any time that was set counted as chosen on purpose. And the names that a task changes
shared one limit with the sources that it reads.

**Fix.** A time that lies within the task's run counts as that of a write. The changed names have a limit of their own, and passing it does no harm.

**Cost.** A time within the run that was chosen on purpose changes too, if somebody has looked at the old version.

**Test.** `tests/system/test_moved_outputs.py`.

**Since then** all sources are tracked, however many. An earlier time, as from `cp -p`, is kept: on a local disk such a copy misleads `make` too.
