# Keeping slots busy without a second task in each

**The problem.** Slots must be 97% busy with tasks of 1 s, which leaves 30 ms between tasks. Handing each slot its next
task in advance would close the gap altogether, but that attempt would be committed, and lost with its processor
though it had never started. It would also have to be taken back for every kill, pause or change of priority. Instead,
an ending and the slot's next attempt share one entry, so the gap is one round trip and one commit.

**A wrong trail.** In the simulator, 700 processors at a round trip of 3 ms and 2% loss were only 92.7% busy, with
commits of 66 ms. The guess was a convoy: 700 tasks end together, wait for one huge entry, and stay in step. Two cures
were built: recording endings in turns ([busy-slots-turns.patch](busy-slots-turns.patch)), and keeping fewer entries
in flight. Together they reached 96.9%.

But 15 KB should not take four round trips. The rate control's window between the servers had fallen to 4 packets,
because the test raised the delay from 0.1 ms to 3 ms under open channels, and that looks exactly like a queue. With
the slow network there from the start:

| Entries in flight | Endings at once | Busy |
| --- | --- | --- |
| 64 | Any number (kept) | 98.4% |
| 64 | 128 | 98.2% |
| 64 | 64 | 98.1% |
| 4 | Any number | 98.2% |
| 4 | 64 | 98.0% |

Neither cure helps, so neither was kept.

**On one machine** the 700 sandboxes compete with the servers for cores. At first each cost 10 ms of processor time,
against 2 ms in a small pool. `perf` showed part of the reason: mounting FUSE sends a uevent to every network
namespace that the machine's own user namespace owns, and each processor had some. They are now owned by a child user
namespace. On a quiet machine release 0.1.0 was only 83% busy, with commits of 87 ms, where the present code in the same run was 99.5%; which
change made the difference was not looked into. Staggering the first round, so that tasks do not end together, gave 99.7%.
The release's figures are in [their own entry](figures-of-the-first-release.md#the-pool).
