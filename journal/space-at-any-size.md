# Freeing space without reading everything

Four steps on the way from `wick forget` to free space took time in proportion to things that the file had nothing to do with.

| Step | It read | Now |
| --- | --- | --- |
| The sweep that ends a forgotten version | The group's whole history | Those keys, which the leader remembers |
| Reclaiming, after any recovery | Every name in the cluster, every 5 s, for as long as old files lasted | One search for each group and recovery |
| [The audit](erasing.md) | Every blob on the server, at a gentle pace: 74 s with one file, over 330 s with 400,000 | The blobs that the groups say they have dropped |
| `fsck`, for a folder that it cannot reach | The parent's names, once for each such folder | Once for up to 4,096 |

`bench/names/space.py` on three servers, on a busy machine, with one run for each cell. Of the time until space is back, 65 to 70 s is the grace for open files.

| | Before | After |
| --- | --- | --- |
| A forgotten file's space is back, beside 400,000 files | 89 s | 74 s |
| Beside 1,500,000 | 120 s | 72 s |
| `fsck` after a sealed tree of 6,000 folders is removed | 8.8 s | 0.2 s |
| Searches in 25 s, to free about 140 files after a recovery with 120,000 names | 56 | 0 |

The earlier time depends on where the audit's round stands, so these runs did not show the 330 s. With 1,500,000 files the benchmark counted 12 searches after its recovery, which is the number of recounts. Erased bytes still wait for [compaction](../docs/internals/file-storage.md#erasing), which begins once they are a hundredth of a disk.

## Telling the holders

| Option | Why not |
| --- | --- |
| Digests of ranges | Both sides would have to keep them up as they write, or computing them is the same survey. A blob that two groups list breaks a sum over groups |
| A stored queue for each holder | Six more writes for each file, acknowledgements to commit, and queues of dead servers to clear |
| **Hints in every member's memory** | Chosen. No format changes, and a wrong or lost hint is harmless, since the holder then does just what the audit does |

The audit raised its horizon only between rounds, so a young blob would still have waited for one. The hints' thread raises it too.

## The recount

We first meant to reuse the survey that mends names after a recovery, since it lists every entry anyway. That would have lost files: it follows renames only for files whose records were given up, and does not read pending versions.
The reclaimer's search does both, so it got a form that wants every old file.

Adding the missing references would not do either. A rename that was half lost leaves two entries with one reference, and no count is right for that. So such files stay doubted, by a flag in their records.

## Not done: space while another group is down

Two things wait for every group, and both protect data.

1. **A silent group may owe a reference.** [A link](links.md) is one commit because the file's group stores nothing of it until later. To reclaim without that group, the file's group would have to know that it has claimed nothing. A leader's
   memory is lost in just the failures that stop a group. A stored mark costs each first link a second commit. A snapshot's copy owes its reference with no claim at all.
2. **A silent group may list the same blob,** since one upload can be committed in several. A holder could remember which blobs two groups list, as of its last whole round. That helps only `destroy`, unless the first is solved.

## Not done: index lines of an edit

An edit of a 1 GB file writes 4,000 lines on each holder, which is about 280 KB, beside the 256 KiB chunk itself. Sharing subtrees would need counted lines, and with them a new rule for erasing, compaction and rebuilding the index.
