# A login did not work in a job

**Found by** the independent check of clients.

**Symptom.** A program with `--network` and a login failed with "there is no node 'p0'".

**Cause.** Every job has `WICK_NODE`, and the client looked for that node's folder.

**Fix.** The variable is ignored where there is only a login.

**Cost.** None.

**Test.** `test_nor_does_one_that_has_a_login_of_its_own` in tests/system/test_gateway.py.
