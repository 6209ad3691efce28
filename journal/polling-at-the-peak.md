# When a job's mount should poll

**The problem.** A compile's overhead is about 30 ms on a small cluster, and 45 at the studio's peak on one machine. Linux's own counts showed that a processor's loop
waited 7 ms for a core during the median job, in about 110 wake-ups. Yet 14 of the 32 cores were idle.

The loop [polls between requests](mount-compile.md) only while at most three quarters as many threads as cores are runnable. At the peak the median of that count was 22, and its
upper quartile 28, though only 18 cores were at work. So the loop went to sleep for over a third of the time, and was then queued behind others.

Half the processors, chosen by a hash, got another rule within the same run of `wick bench studio --duration 20s`, on 1,012 nodes on a quiet 32-core virtual machine.
The figure is the mean, over the twelve kinds, of the change in their median overhead.

| Rule for that half | Milliseconds, in two runs |
| --- | --- |
| The same rule, to show the noise | +0.5, +1.2 |
| Never poll | +4.9, +2.8 |
| Always poll | -3.8, -7.3 |

Always polling would take a core from the jobs of a full processor. So the loop now also polls if a quarter of the cores have lately been idle, by `/proc/uptime`,
unless there are twice as many runnable threads as cores. A processor whose cores are all busy gains nothing from this.

**Not built:** keeping the job and the loop on one core while they take turns. Linux wakes the job on another core if any is idle. The loop could narrow the job's
affinity around each reply, but may be pre-empted in between, and the job's children would then inherit that.
