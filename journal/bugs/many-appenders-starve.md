# Many tasks that appended to one log starved

**Found by** the independent check of the mount.

**Symptom.** With 300 at a time, some failed after 30 s on a healthy cluster.

**Cause.** Losers paused longer than newcomers, and the timeout ran while others succeeded.

**Fix.** The timeout starts again whenever the name changes, up to 20 times over. Those that have waited a whole timeout
try most often.

**Cost.** Such a close can take longer than the timeout. Each lost race still uploads the log's last chunk.

**Test.** None of the suite's tests has enough appenders to starve. It was checked with 1,800 tasks, 300 at a time.
