# A job that is slow to start waits for what was fetched ahead for it

**Found by** a rare failure of `test_a_restarted_cluster_waits_for_nothing_that_a_similar_job_read` in tests/system/test_prefetch.py.

**Symptom.** With round trips of 30 ms, a job that slept for a second and then read 120 expected files waited 0.3 to 2 s in all. Twelve
runs of the last release and twelve of the new code all did. The test sees only the five longest waits, which were usually for names.

**Cause.** The leases lapsed during the sleep, and the job renewed them one at a time. Also, a restarted server took back its four name groups
just after the prefetch, which voided their names and verdicts. Third copies, the disk queue and witnesses were wrong guesses.

**Fix.** For three seconds after following a user's own profile, the processor renews its leases, and fetches again what a new leader has voided.
Six runs then waited 0 to 6 ms in all.

**Cost.** Renewals during those seconds, in the background. A job that ends within 90 ms causes none.

**What that left.** The test still failed 2 of 40 times on a busy machine, with waits of up to 230 ms. A job that is reading while a leader hands over must wait,
whatever was fetched ahead. The test now starts its job once the leaders are spread again, and then had no slow wait in 120 such runs.
So no test covers prefetching across a hand-over.
