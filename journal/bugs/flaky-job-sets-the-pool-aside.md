# One flaky or odd job sets the pool aside

**Found by** the outside check of release 0.1.0.

**Symptom.** Frames that failed at random set 11 of 12 sound processors aside for ten minutes. So did a job with a mount
whose name no sandbox could make. A processor was also set aside although it had had successes between its failures.

**Cause.** Every failure counted against its processor as soon as the task succeeded anywhere, whatever the processor
had done since. A sandbox that did not start counted at once.

**Fix.** A failure counts only if the processor has had no success since, and a false start only once the task has run
elsewhere. Work that has failed on a processor that proved sound is flaky: its failures do not count, and the processors
that it accused are taken back. One user's failures set aside at most a quarter of the pool. A mount with a name of over
255 bytes is left out.

**A wrong first try.** No false start counted until the task had run elsewhere. On a full pool it never got there, and
after a minute it spent its tries on the broken processor; the independent check of recorded histories found that. Now a
failure to build even an empty sandbox counts at once, and after any false start a task waits for a sound processor.

**Cost.** A broken processor is set aside later, and not at all by flaky work. Retries avoid it all the same.

**Test.** `Blame.*` in tests/run/blame_test.cc.
