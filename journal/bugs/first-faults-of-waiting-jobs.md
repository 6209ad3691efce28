# Five faults of the change that made jobs wait

**Found by** an outside test of that change, before its release.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A service that read a damaged file started 50 times a second | Any end that met an outage was no quick one | Only a kill for lapsed units is excused | `tests/run/outages_test.cc` |
| The tasks of a pool's only processor stayed `running` for whoever polled | No look counted as contact | One from a machine without a server counts against a single machine | The same |
| A time limit did not end saves that could never finish | It covered only the command | They get 10 minutes more, as outputs always had | The same |
| A task that was killed in a long outage had its closed files go into the history | It gave them up after 30 s, and its fence then beat them | The 30 s start again while pulses fail | The same |
| Damage that only Linux's read-ahead met failed a task | Every refused read counted | Only a read of one page counts for damage | Only the finder's |

**What remains.** If only a name group is away, a killed task's fence can still beat its last files, which then go into the history.
