# Fewer requests for a desk's looks

**The problem.** Since [Linux keeps no names](names-in-linux.md), each part of each path is a request to the mount. `bench/desk/looks.py` counts them, as the
sleeps of the program, on Python's own library under `show/artist`. The machine was too busy for times, which varied by half.

| Requests of a warm run | Before | After |
| --- | --- | --- |
| `ls -lR` | 19,313 | 9,989 |
| Imports from a sealed tree | 5,794 | 4,203 |

## `ls -l`

`ls` stops asking for ACLs once a file system says `EOPNOTSUPP`. The mount said `ENOSYS`, which Linux remembers, and from 6.2 on turns into "this file has none".
So `ls` asked for every file, and each question walked the path although none reached the mount itself.

| Option | Verdict |
| --- | --- |
| Answer GETXATTR with `EOPNOTSUPP`, and nothing else | Linux then asks for `security.capability` before every `write`, which doubles the cost of small writes |
| A mount flag that turns ACLs off | There is none. FUSE always sets `SB_POSIXACL` |
| **The same, with `FUSE_HANDLE_KILLPRIV_V2`** (chosen) | Linux asks once after each change of a file's attributes. The mount must take away set-ID bits itself |

That costs a desk one more request for each file that it writes, beside a commit of milliseconds. Jobs keep `ENOSYS`, since Linux refuses ACLs in a user namespace anyway.

## Sealed trees

| What Linux keeps | Verdict |
| --- | --- |
| Everything below the top | One request fewer for each path. But the top's mode, removal and revocation are checked by a lookup *in* it. Its own lookup would have had to outdate the subtree, which breaks `getcwd` there, and a process that sits in the top makes no such lookup |
| **Everything below the top's own names** (chosen) | Needs no invalidation at all |
| Listings too | Offsets belong to one open directory, and after a `rewinddir` Linux would hand them to another. It saves two requests for each folder. Not built |

What remains is the path above the tree, here four requests of each walk, and the opens.

**A wrong guess.** A removed tree was expected to go dead at once for a process inside. Its inner directories have always answered until they are swept up.

## `rsync -a`

At a round trip of 20 ms, `tar x` waits 42 ms for a file, all in `close`. That is its floor of two round trips and a sync. `rsync -a` waits 42 ms in each of
`close`, `utimensat`, `fchmod` and `rename`, and for nothing else.

Each of those changes what another machine can see, and comes only once the last has returned. Holding the time and the mode back until the rename would leave two commits,
but a call that has returned would then be lost with the desk. The mount cannot guess them either, since `rsync` tells them only after the close. So it stays at four.
