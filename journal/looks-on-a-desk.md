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

## The index

| Requests of a warm run | Without it | With it |
| --- | --- | --- |
| `ls -lR` | 9,994 | 971 |
| `git status` | 8,291 | 885 |
| Imports | 5,794 | 1,571 |
| Imports from a sealed tree | 4,203 | 1,041 |
| `gcc -E` of `Python.h`, with `-isystem ../include` | 3,230 | 385 |

What is left is opens, of files and of folders, each with its path. The index is a job's, with these differences:

| A desk differs because | Option | Verdict |
| --- | --- | --- |
| Its filter of changed names would fill up | Clear it when no file is open | A desk always has one |
| | Count each mark, and take it back when its change ends | Every path by which a draft ends would have to do so, and one miss is a wrong answer or a leak |
| | **Make it afresh from the inodes, between requests** | Chosen. It depends on no history |
| Nothing can be bound into its programs' world | A file in `/dev/shm`, named by the device | It outlives a killed mount, with all its names |
| | **A file in no folder, opened through `/proc`** | Chosen. One `getxattr` says where, and tells the mount that somebody wants it filled |
| Its user can mount things inside it | Watch the table of mounts | That needs a descriptor, which programs close or overwrite. The library reads the table once |

At first sealed imports were *worse* with the index than plain ones, at 2,650. Linux had kept those names, so no lookup came to copy them. An open now does.
And a process that sat in a folder lost the index after a third of a second, if root ran the mount: nothing renewed the lease on that folder's own entry.

The first version left `realpath` and every path that begins with `..` to the mount, and so saved the compiler only 150 requests. It now answers the first if the folder's path
is real, and the second if the index has the same parents as Linux.

It is not preloaded by default, since only the user's profile or the administrator can do that, and a library in every program is theirs to choose.

## Times

On a quiet 32-core virtual machine, `1597a489` and the code with all of this ran three times each, in turns. These are times a local disk, but for the last three rows.

| | Before | After | After, with the index |
| --- | --- | --- | --- |
| `ls -lR` | 42.7, 47.1, 38.7 | 22.2, 17.6, 23.6 | 3.3, 3.1, 3.1 |
| `git status` | 24.6, 23.9, 23.7 | 21.3, 23.2, 22.4 | 5.9, 6.7, 5.7 |
| `gcc -E` | 3.9, 4.1, 3.7 | 3.7, 3.7, 3.7 | 1.5, 1.4, 1.4 |
| Imports | 3.2, 3.2, 3.1 | 3.1, 3.0, 3.3 | 1.7, 1.5, 1.7 |
| Imports from a sealed tree | 2.9, 3.0, 3.3 | 2.5, 2.9, 2.8 | 1.5, 1.7, 1.6 |
| `tar x`, ms a file | 5.4, 6.0, 4.9 | 6.1, 5.2, 6.2 | |
| `cp -r`, ms a file | 4.6, 5.1, 4.2 | 4.8, 4.4, 5.5 | |
| [`wick run -- true`](command-start.md#page-faults), ms of overhead | 16.3, 17.3, 14.9 | 15.4, 16.3, 14.9 | |

The last three are within the noise. The new GETXATTR should cost `tar` about 0.05 ms a file.

**What to try next.** A request took about 45 µs there, and only about 20 on an overloaded machine, where the program and the mount take turns on one core. So the waking of an idle
core is probably half of every figure above. Keeping the two on one core was not tried.

## `rsync -a`

At a round trip of 20 ms, `tar x` waits 42 ms for a file, all in `close`. That is its floor of two round trips and a sync. `rsync -a` waits 42 ms in each of
`close`, `utimensat`, `fchmod` and `rename`, and for nothing else.

Each of those changes what another machine can see, and comes only once the last has returned. Holding the time and the mode back until the rename would leave two commits,
but a call that has returned would then be lost with the desk. The mount cannot guess them either, since `rsync` tells them only after the close. So it stays at four.
