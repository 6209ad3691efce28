# A follower of a log read zeros for a new line

**Found by** CI, with a load of 110 on 32 cores. One run in 40 then showed it again.

**Symptom.** `tail -F` printed seven zero bytes in place of a line of seven. The saved log was right.

**Causes.** Sixteen readers on one core never showed it, because that Linux did not preempt system calls. Three readers beside a writer that
locks showed it within seconds. There were three races, and leaving out any one fix brought the zeros back.

| Race | Reads with zeros, without its fix | Fix |
| --- | --- | --- |
| Linux's reader takes its pages first and the size afterwards. One that sleeps in between keeps the old last page, although that is dropped | 28 in 1,910 locks | The size is held back until each runnable reader has moved on |
| A lock's turn in Linux and a follower's growth overlapped, and one gave Linux the other's size | 5 in 1,648 | The turn keeps the inode's own until Linux has its answer |
| A thread that brings Linux a new size clears the rest of that page, probably after the next growth | 6 in 9,552 | No `GETATTR` is answered during a growth |

With all three there were none in 9,954.

| Option that lost | Why |
| --- | --- |
| Followers bypass the pages | An open does not say that it will follow, and before Linux 6.6 such a descriptor cannot be mapped |
| Store the new bytes in the old page | Linux raises the size before it copies them |
| A helper writes them through the mount | That needs the file's lock, which a seek to the end holds while it asks for the size |
| `POSIX_FADV_DONTNEED`, which spares a page that is held | A mapping or a pipe holds one for good |

**Cost.** Each growth looks in `/proc` at the readers' processes, and waits for up to 30 ms of a core for a thread that only computes. A reader
outside the mount's pid namespace cannot be seen there, nor one that was sent its descriptor through a socket.

**Test.** `tests/system/test_mount_log_order.py`.
