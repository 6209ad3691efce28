# `wick doctor` passed a login that was missing, cut or of another cluster

**Found by** the independent check of the operator's tools.

**Symptom.** On a joined machine with such a `$WICK_LOGIN`, it left the check out and exited with 0.

**Cause.** A login that could not be read was reported only if the folder had a `login.toml`.

**Fix.** It is also reported if `$WICK_LOGIN` is set.

**Cost.** None.

**Test.** `test_the_main_job_runs_on_joined_machines` in `tests/system/test_deploy.py`.
