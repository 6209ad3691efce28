# A kill or skip kept a success that a retry had undone

**Found by** the independent check of jobs in release 0.3.0.

**Symptom.** A task had ended unheard, and its input was retried with `--dependants`. If it was also killed or skipped, it counted as a success, and the next job ran on its stale output.

**Cause.** One flag meant both that the task should wait again and that its success was stale. A kill cleared it, and a retry after a kill never set it.

**Fix.** The attempt has a mark of its own for being outdated, which nothing clears. Keeping the old flag set was the first idea, but a leader of 0.3.0 would then queue a killed task again. It ignores the new mark.

**Cost.** None.

**Test.** `UnheardEndings.NoKillOrSkipKeepsASuccessThatARetryHasOutdated`.
