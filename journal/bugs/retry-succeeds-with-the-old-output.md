# A retried `make` succeeded with the old version of its declared output

**Found by** the independent check of the clients.

**Symptom.** A rule wrote the output and touched a stamp, and a later step failed. The retry skipped the rule, and the job
succeeded.

**Cause.** The failed attempt's output was dropped, but its stamp was not, and the old output satisfied the check.

**Fix.** Before a task that has written an output changes any other name, it marks the output's old entry as outdated at the
servers. The mark is no new version, never expires, and goes when the entry is replaced or touched. Any task that declares the output
and does not write it fails on the mark. Since it is written ahead of the stamp, it needs nothing of a processor that dies. A task
that fails marks again, which covers a stamp that came first.

If the stamp came first and the processor dies, the state is that of a local machine which crashed just after the stamp. A task that
appends to the old version, or edits it, cannot be told from one of many that share a log, and is not stopped.

Another task's append used to replace the marked entry. The mark has since [moved to the name](../what-an-attempt-leaves.md).

**Cost.** One commit for each existing output that is followed by another change, and one call for each output that a task has not
written. A task also fails if it leaves an output alone while another that has written it is still running.

**Test.** `tests/system/test_shared_outputs.py`.

**Wrong guesses.** The first fix looked in the history for an unfinished version. A dead processor leaves none, and a new job was not
checked. To spare retries an earlier job's failure, it also compared two servers' wall clocks, so 30 s of skew let the old output pass,
as the independent check of the mount showed. Holding back all that follows an output would lose a task's checkpoints. Failing every
retry that writes no output would fail a `make` that had nothing to do.
