# A server that restarts itself forgets `--give-up-on`

**Found by** the independent check of the core.

**Symptom.** A survivor was waiting for the other when its address changed. It restarted itself, and then waited for the lost server for good.

**Cause.** The restart had a fixed command line.

**Fix.** It passes on the names that are still given up. Passing on all of them would have banned a server that had come back since, or a new one of
the same name, and counted majorities without it.

**Cost.** None.

**Test.** `NewAddress` in `tests/system/test_giving_up.py`.
