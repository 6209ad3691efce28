# The dashboard showed old figures as live

**Found by** the independent check of release 0.3.0, in a browser.

**Symptom.** A long search froze while its times went on counting, and so did panels after `wick down`. With `wick web` paused,
"All is well" stayed for 22 s. A destroyed job kept its counts, and a link to a job showed the previous one, or nothing. Also,
`ann` found `anna`'s jobs, a server with a missing disk looked healthy, its detail could not be had by touch, and a wrong token
got no message.

**Cause.** Each panel dealt with errors in its own way, and none with lateness. A search of over one page was never repeated, to
spare the run service. The address was read only when the page loaded.

**Fix.** The one function that refreshes every panel also marks it, from when a look is 3 s late or fails until one succeeds. The
server says how old its sample is. Every search is repeated, and a row keeps the time at which it was read. The page follows
changes of its address.

**Cost.** An open search of many jobs goes on asking the run service, though it rests between pages. A job of over 30,000 tasks is
read more often.

**Test.** `tests/system/test_dashboard_freshness.py`.
