# Troubles that the dashboard missed

**Found by** an outside test of the operator's tools.

| How it showed | Cause | Fix |
| --- | --- | --- |
| "All is well" beside failed frames | Only the newest 1,000 unfinished jobs were examined | The run service's leader keeps the unfinished jobs that are in trouble, and lists those alone |
| The same beside a service that crashed at each start | Its task waits or runs, and fails only after 100 such starts | Its status says so from the second quick end in a row, until a start has lasted 10 s |
| "No output." for a lost attempt | Its log is in the pieces that it had sent, and the dashboard read only its ending | It reads the last pieces |

**Cost.** One more call for each sample, and a lookup at each change of a job. A server of 0.5.0 still shows the first two.

**Test.** `system.dashboard_troubles`.
