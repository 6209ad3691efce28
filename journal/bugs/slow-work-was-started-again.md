# On slow disks tasks never ended, and a licensed service never started

**Found by** an outside test with syncs of 1 to 1.3 s. The third was on record.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A task with over 8 KiB of log stayed `running` | Keeping its file had 2 s, and each repeat of the report committed again | A repeat waits for the first report, and a file that is kept needs no second commit |
| A service that used a limit was away for the whole minute | Each renewal of its units waited for everybody's commits, and had under 1 s | Only the first waits, and only for its own commit. The rest need the leader's lease |
| One file that could not be put back kept every failed task from ending | Fences were raised one batch at a time, and each waited for all of a group's moved files | Batches run side by side and are split when they fail. A fence waits only for its own slot's files |

**Cost.** While one fence is stuck, a failure is recorded up to 250 ms later. Many dozens of stuck fences at once would still hold up the rest.

**Tests.** `tests/run/outages_test.cc`.
