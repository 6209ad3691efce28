# After a fork, a Python connection became another user

**Found by** the independent check of the clients.

**Symptom.** In a child, one user's connection overwrote another user's file.

**Cause.** The child connected again from `$WICK_LOGIN` and the files as they were by then.

**Fix.** A connection keeps the settings that it was opened with, and the child reuses them.

**Cost.** None.

**Test.** `test_a_child_keeps_the_connections_login` in `tests/system/test_python_sharing.py`.
