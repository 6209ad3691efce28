# `sync` and `syncfs` save no open file on a workstation

**Found by** comparing the manual's exceptions with the promises.

**Symptom.** They succeed, and a crash then loses what had been written to open files.

**Cause.** Linux does not pass either call on to a FUSE mount.

**Why it is open.** A probe served one file on Linux 7.3.

| Option | Result |
| --- | --- |
| Hold the write-back of a dirty sentinel page until the drafts are saved | `syncfs` returned in under 1 ms while the page was held for 1 s. Linux marks FUSE as having no data integrity, and does not wait |
| `FUSE_HAS_SYNCFS` | It needs protocol 7.47, and this Linux speaks 7.46. Its patch grants it only to a server with `CAP_SYS_ADMIN`, so an artist's own mount would still lack it |
| Mount as `fuseblk`, on a loop device | The request arrives. But only root can mount so, and every `sync` on the machine, as before a suspend, would wait for a mount that is paused or cut off. Not built |
| Leave a write-back error for `syncfs` to report | Not built. It would fail programs that have closed their files, and `sync` reports nothing |

**Cost.** None.

**Test.** `test_syncfs_saves_an_open_file` in `tests/system/test_known_mount_bugs.py`, which is expected to fail.
