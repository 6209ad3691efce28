# `wick run` and `wick wait` gave up after 30 s without servers

**Found by** the outside tests of outages and of full links.

**Symptom.** A script's `wick run` failed if the servers were away as it submitted, and `wick wait` failed beside a job that went on and succeeded.

**Cause.** Only the part of `wick run` that follows a job had been made patient.

**Fix.** Without `--timeout`, every call of `run`, `wait` and `logs -f` waits for ever. The submission stays one durable call, which is never made afresh, so it cannot run twice.

**Cost.** They also wait for a cluster that never comes back. Replies are remembered for 5 minutes, so a submission that was sent, and then unanswered for longer, can still end as "outcome unknown".

**Test.** `test_so_do_a_submission_and_a_wait` in `tests/system/test_outages.py`.
