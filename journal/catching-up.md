# Members that never caught up

A wiped server among three, each with 40 million names, was refilled under changes as fast as the cluster would take
them. Nothing of that size had been tried. Figures are in [the names' page](figures-of-the-first-release.md#names).

| Step | What happened |
| --- | --- |
| A leader keeps 32 MiB of log | By arithmetic a group logs more than that during one copy, so the copy starts again for ever. A simulated test showed it |
| 384 MiB more, split among the groups that the server leads | Stopped after 10 minutes, with four of twelve groups still missing and three copies wasted. Most of the allowance went to groups that were only waiting for their turn |
| Split among the groups being copied, two at a time, in parts that grow to 1 MiB | Each group was copied once |

Parts grow because each one waits for a turn of two busy loops, whatever its size. Slowing the writers until the copy
ends would make success certain, but one slow disk could then slow the whole cluster, so it was not built.

## A slow link

The simulated test then began to fail, on a link of 2 MB/s, with parts arriving at a tenth of that. The first guess was
the kernel's rate control, which had just changed. It was the log, twice over:

- A heartbeat is small, so it overtakes entries. The follower reported a mismatch, and the leader sent its whole window
  again, every 50 ms. A heartbeat now asks only about entries that have had time to arrive.
- Entries could ride in the reply to the follower's own call, whose deadline allowed for no such size. More than 128 KiB
  now go in a call of the leader's, with a deadline to match.

When packets grew, that test failed in 4 seeds of 8. Before, it had failed in 1 of 8, though not in its own.

| Cause | Fix | Seeds that fail |
| --- | --- | --- |
| A copy went on after the log had overtaken it, filled the link, and made the member fall behind again | It is given up at its next part | 3 of 12 |
| The kernel's timer sent nearly two chunks again for each change, with none lost | It waits longer after each needless repair | 0 of 16 |

Four entries are over half of that test's tiny log, so brief lags then kept the brake on for good, in 3 seeds of 16. It is now released whenever
every member has drawn level, and none of 48 fails.

## Back from a reboot

A server that missed 10,000 of 300,000 jobs copied all of them, 2 GB in 92 s, since 32 MiB of log is under two minutes of the peak. A week's jobs would be 70 GB, and each name group is copied in the same way.

| Option | |
| --- | --- |
| Keep more log in memory | Five minutes of five times the peak is gigabytes, on every server |
| Keep the write-ahead log's old files | All groups share them, and they also hold entries that were later replaced |
| Compare digests of ranges of keys | It reads the whole state on both sides, though it sends little |
| Always keep the last hour in the store | It doubles what every member writes, for a rare event |
| **Put entries in the store only when memory drops one that somebody lacks** (chosen, and the only one built) | It costs nothing while all are up. Followers do it too, since the one that is away has often just been the leader |

The returning member uses the spool that snapshots already had, so Raft is unchanged. In the simulator, a server that had missed 1.6 MB of a group of 14 to 17 MB was sent 2.3 to 2.4 MB in all, heartbeats included.

An archive that overflows is given up until everybody has caught up. A ring would have kept 2 GiB a group, and gone on writing, for as long as a server stayed dead. The price is that a second server,
which reboots while the first is still dead, gets a snapshot. So does one whose saved commit index is over 64 entries behind its log.

`bench/studio/absence.py --finished 60000`, once each. Both sides are counts of bytes, and the later also has [shared environments](run-group.md#environments).

| MB that the server received | Before | After |
| --- | --- | --- |
| It missed 10,000 jobs, whose log now fits in memory | 296 | 10 |
| It missed 60,000, which come from the archive | 510 | 51 |
| It was blank, with 70,000 to copy | 298 | 31 |

A job's entries are twice the size of what it leaves in the store. So a replay saves nothing for a server that has missed half of all there is.
