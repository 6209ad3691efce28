# The outputs' commit and another machine's close waited for each other

**Found by** `test_a_blind_write_waits_for_a_holder_that_has_looked`, once, under the sanitizers. Its one case then failed 2 of 710 times on two busy cores.

**Symptom.** A task ended with 123 after 30 s, and its lines were not published.

**Cause.** A workstation had closed the file, and its pending version was about to be named. The task's guard was granted in between, so the naming waited for the task's
commit. That commit recalled the pending version, whose holder waited for the naming. The guard's limit of 10 s never came, because the servers begin a new recall
after 5 s, and each counted afresh.

**Fix.** A guard does not hold up the naming of a pending version, which is older than it. The limit counts from the first recall.

**Test.** `Guards.NorDoesItsCommitWaitForAnEarlierCloseThatIsWaitingForIt`.

**Wrong guesses.** A crash of the processor, and a lost heartbeat. The test had thrown the task's message away.
