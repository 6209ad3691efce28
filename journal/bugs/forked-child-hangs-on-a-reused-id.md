# A forked child hung when it got an ancestor's process id

**Found by** the independent check of the clients.

**Symptom.** Every call in such a child hung past its timeout.

**Cause.** A fork was detected by comparing process ids, so the child posted to a loop whose thread it did not have.

**Fix.** Forks are counted, with `pthread_atfork`.

**Cost.** None.

**Test.** `test_a_descendant_with_the_same_process_id_connects_again` in `tests/system/test_python_sharing.py`.
