# A long search in the dashboard restarted for ever

**Found by** reading the dashboard's code.

**Symptom.** A search that took over 20 s never reached the older jobs.

**Cause.** The time limit covered a whole look, and a search's look asks one question for each 2,000 jobs.

**Fix.** Each question has its own limit.

**Cost.** None.

**Test.** `test_a_search_has_no_time_limit_as_a_whole`, in `tests/system/test_dashboard_search.py`.
