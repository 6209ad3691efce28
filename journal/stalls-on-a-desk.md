# Stalls of a third of a second

**The problem.** No benchmark wrote over a file that Linux had just looked up. A few hundred short random runs of everyday calls showed that `echo x > f; mv f g`
then took 300 ms. So did a removal or a listing in place of the rename. `bench/desk/stalls.py` makes such runs.

**The cause.** Linux drops a name only under its folder's lock. If the call that holds that lock is waiting for whoever wants the drop, both wait for the name's timeout.

| Who waited | Option | Verdict |
| --- | --- | --- |
| A release dropped its own file's name, and the next call waited for that release | Drop the name at the `open` | Not built. It costs every such open a trip to another thread |
| | **Keep a name that Linux has for that very inode,** and drop any other in the background | Chosen. The open file also stops showing as "(deleted)" in `/proc` |
| Another machine's close gives two notices. The second dropped the name again, while a lookup waited for that change | **Forget a name once it has been dropped** | Chosen |
| A folder turns busy, so all its names must go, while a call there waits for that change | Send that call back with `ESTALE` | Not built. Linux repeats a call only once, so a program could see the error |

Calls that took over 150 ms, of 1,600, at 2% loss and 1 ms. These are one run each, side by side on a very busy 32-core machine:

| | Before | After |
| --- | --- | --- |
| One workstation | 12 | 0 |
| Two that take turns in each folder | 17 | 6 |

In earlier runs the first change alone ended the stalls of one workstation, and the second about halved those of two. We take the rest to be folders that turn busy,
since each follows several changes by both machines, but did not trace that at the servers. Two threads that rename and stamp one file at once were also seen to stall.

**The rest went in 0.4.0,** when [Linux stopped keeping a workstation's names](names-in-linux.md), so no change waits for one to be dropped. The README went on listing them until 0.5.0 was measured,
at a load average of over 130. With `--desks 2` and seeds 1 to 3, none of 4,800 calls took over 150 ms. With one workstation, one of 4,800 did, at 181 ms. Two threads that renamed and stamped one file
made 9,806 calls, of which the slowest took 46 ms.
