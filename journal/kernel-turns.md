# The mount takes Linux's lock on a file

## The problem

Five bugs had one cause. The mount changed or saved a file at a moment when it did not know what Linux was doing with it.

| Symptom | What Linux did |
| --- | --- |
| A locked read ended at the old size, and the next write overwrote another machine's data: 408 of 1,605 lines | It discards a `GETATTR` answer if any notice for the file came meanwhile |
| A locked read was too long after the file had shrunk: 31 of 1,799 | The same |
| Another machine's line landed inside an append | It sends a call in parts, and does not mark the last |
| A mapping undid a write | Write-only appenders bypassed the pages, so that small appends would not be split |
| `O_SYNC` appends returned unsaved: 0 of 20 survived the mount's death | It sends no `FSYNC` after a write that bypasses the pages |

## Options

A probe served one file, and sent a notice during every answer.

| Option | Result |
| --- | --- |
| Drop the pages, and wait for other drops, as before | Wrong for growing and for shrinking |
| Store the last byte with a notice | Right for growing only |
| Count the writer's finished calls in `/proc`, as before | Needs limits of 0.9 s and a minute, and cannot see other users' writers. It also assumed where Linux cuts, but a page fault can cut anywhere |
| Set the access time from a helper thread | Right for both. A turn took 14 µs, and none of 24,789 fell inside an append |

The last was chosen. `fuse_do_setattr` runs under the inode's lock, and takes the answer's size with no condition.

## What went with it

Once a split is harmless, appends need not bypass the pages. The plan had been to mask bypassed ranges out of write-backs, and to read the
sync flags of each write. Deleting the bypass ends both bugs with no code.

That has a price. Linux copies an append into the page at the size that it knows, so the mount may never change an open file's size behind its
back. Other machines' lines used to be added to a followed log at each save, even in `fsync`, whose answer has no size. They now wait in memory for
a turn, which is asked for at once.

`shown_size` was to go too, and has stayed. Linux takes the new size before it drops the old last page, so a reader would get that page's zeros.
The turn therefore drops the page first, and others are told the old size meanwhile.

## What it costs

Medians of three alternating runs, on one very busy machine, against the last release.

| | Before | After |
| --- | --- | --- |
| An append of 300 bytes | 22, 26, 24 µs | 16, 12, 15 µs |
| A lock on a file that another machine has just changed | 4.3, 4.2, 4.5 ms | 5.0, 4.5, 4.7 ms |
| A job that appends a line and writes a file | 53, 52, 54 ms | 48, 53, 51 ms |

The later build had other changes too. A job that takes no lock, and whose logs are closed by their writers within a second, takes no turn.

## Reaching the file

| Way | Why not, or when |
| --- | --- |
| From the node, for a job | Linux refuses a process outside the mount's user namespace. So the helper is in the keeper |
| Keep the mount's root open | `umount` then says that it is busy. Keeping it only while files are open races with `RELEASE` |
| A secret name in the root | Its lookup takes the root's lock, which a lookup that waits for the turn may hold. So the names are in a folder of their own, which Linux learns at the first append |
| Open the root for each turn | Chosen. After a lazy unmount, the helper goes through `/proc/PID/fd` |

## Wrong guesses

"Never wait for the network in a turn" did not hold. A lock's taker saved its own edits and then took the turn, and another thread's write in between
kept it from being brought up to date. That lost 1 of 400 updates. The save is now repeated inside the turn if need be. Writers then wait as they would behind
an `fsync`.

At first those lines were added when Linux asked for the size. But `fuse_file_llseek` holds the lock while it asks, so a seek to the end waited for
the whole timeout. The request does not show which call it is for. Now it only waits for a turn that is under way, for a second at most.

## Followers of a log

A follower must never see bytes move. A lock's taker must see the saved order. One inode cannot serve both once the log has been merged.

| Option | Result |
| --- | --- |
| Every log's readers get their own inode, in the saved order | Deletes `others_lines`. But each `cat` of an open log costs a commit, and misses lines while the disks are full or after the log is unlinked |
| Followers bypass the pages, with a view for each handle | Before Linux 6.6 they could not be mapped |
| The taker gets the order of arrival | A wrong answer under a lock |
| Own inodes only beside a writer that can read the log | Chosen. `>>` beside `tail -f` costs what it did |

A follower's own inode grows without a turn, because a seek may be holding its lock. Nobody writes it and it only grows, so storing its last byte is enough.

Such a follower would have shared the draft before, so it must still see its writer truncate the log, or go on after removing it. So any change but an append
makes it read the draft itself, with its pages dropped before the writer is answered, until that draft has been saved. A first version looked for such changes
only when Linux asked for the size, but a read inside the known size asks nothing, and got old bytes. A writer that has mapped the file or changed it in place is not keeping a log, and shares as before.

A follower that has joined a `>>` writer shares its inode. If a process that reads the same inode then takes a lock, that still puts it in the saved order.

## A follower and a mapping

Two inodes have two sets of pages. So a follower missed the stores of an `a+` writer that mapped the log after the follower had opened it, until they were written back.
FUSE has no request for `mmap` or for a store, and none for a read of a cached page.

| Option | Result |
| --- | --- |
| Share the writer's inode | A lock's taker moves lines under the follower |
| The same, with the follower bypassing the pages and having an order of its own | `fstat` names no descriptor, so one of the two gets the other's size. Before Linux 6.6 it cannot be mapped either |
| Notice the writer's first fault | A page that a read or a whole write has cached makes none |
| The follower bypasses its own pages, and each read first has Linux send the writer's | Chosen. Reads are exact. The follower's own mapping is not |

At first Linux was left to refuse that mapping. But that also refused readers whose writer never maps the log, in 2 of 40 seeds of the random calls. So the mount asks for
`FUSE_DIRECT_IO_ALLOW_MMAP`, and on a Linux without it the follower keeps its pages. A reader that was there before the writer
already has pages, and is promised only the bytes that it opened.

## `RWF_NOAPPEND`

Such a write comes with `O_APPEND` in its flags like any other, so only its offset tells. A wrong reading would overwrite lines, so it counts only
while Linux surely has the mount's size. It does not after an interrupted write, or while another thread's descriptor that was opened with `O_TRUNC` has yet to write:
Linux applies that truncation at an unknown moment.

FUSE cannot tell then. Let one thread open a file with `O_TRUNC`, and another append ten bytes. If the open returns first, and the next write has
`RWF_NOAPPEND` and offset 0, the mount gets OPEN, WRITE at 0, WRITE at 0. If the open returns second, it sets the size to 0 after the first write, and a
plain append then gives the same three requests. `fuse_write_flags` sends only the descriptor's flags, and `fuse_do_setattr` sends nothing for an open's truncation.

| Option | Result |
| --- | --- |
| Append, as at first | A wrong answer |
| Do without `FUSE_ATOMIC_O_TRUNC`, so that Linux truncates under its lock | OPEN then lacks `O_TRUNC`, by which the mount chooses the inode and knows that an output is not read |
| Take a sleeping opener to have returned | It may sleep inside its open, for `fanotify` or for an attribute. A wrong guess overwrites lines |
| Ask Linux for its size during the write | The open changes that with no lock, between the choice of the offset and the question |
| Read the writer's call and its flags in `/proc` | Chosen. It is exact, since the thread waits for the answer |

That look is made only for a write whose offset is not the size, while the size is in doubt. It fails for `io_uring` and AIO, and for a process that the mount may not
trace. Such a write first got `EIO`. But so did a plain append that raced with the truncation, which is far more common, so it is appended. [A narrower refusal](bugs/unseen-noappend-write-is-appended.md) failed too. After a write that
Linux has misplaced or not heard of, the mount takes a turn, so the doubt ends at once.

## `syncfs`

`fuse_sync_fs` returns at once unless `fc->sync_fs` is set, which only virtiofs and `fuseblk` do. Linux 7.3 speaks protocol 7.46, and does not offer the
flag `FUSE_HAS_SYNCFS` that 7.47 adds for privileged mounts. A dirty page kept as a sentinel would be written by `syncfs`, but also by Linux's own
timer, and half-written frames would then be published. So a workstation's mount cannot know of the call.

In a job, the preloaded library turns `sync` and `syncfs` into an `ioctl` on the mount, and the filter of system calls refuses the bare `syncfs`.
