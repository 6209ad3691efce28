# Drafts and names

**The problem.** The independent check of release 0.3.0 found eleven ways in which a name that changed while its file was open lost bytes or gave a wrong
answer. None needed a fault. The mount keeps inodes under names, and took all those at one name for versions of one file. That holds only until another machine
renames or removes the file.

**The rule.** A draft belongs to a file, which its stored inode number identifies.

- A rename or removal moves or unlinks only the file that the servers had at the name. If a writer's file is to end, the change is conditional on that.
- A draft answers for its name only while it shows the entry or something newer.
- A save replaces another file only if it publishes a call that named the path: an `open` with `O_TRUNC`, a `truncate` or a rename.
- A change by path acts on the published entry before it returns. The exception is the writer's own rename, truncation or time, which is a part of its unfinished work.

| Option | Result |
| --- | --- |
| Let a draft follow its file to the new name | Not built. The servers cannot find a file by its number, and a rotated log is meant to go on under its old name |
| Trust the node's cache for what a rename replaced | Not built. It leaves a window in which the first of these bugs recurs |
| Have the servers say what a rename replaced | Not built. It needs a new protocol version, and a condition is as exact with the old one |
| Never let a save replace another file | Not built. `render > frame` would fail whenever another machine had meanwhile renamed a new `frame` into place |
| Publish the draft at any change by path | Not built. Another program's `chmod` would publish half a frame |
| Publish a log at its own `ftruncate` | Not built. Programs empty a file that they opened with `a+` and then write it again, and readers would see it empty |

**A wrong guess.** The first test for jobs waited for the error of a refused `close`. An isolated job is told that its close succeeded, and then fails and prints no more.

**What the first build got wrong.** An independent check of the fix found five regressions. Each has a test in `tests/system/open_files.py`.

| Mistake | Result | Now |
| --- | --- | --- |
| Lookups passed over a `>` whose name had been freed, or that had been closed | It later replaced what its own mount had saved there | It stands for the name then, and a removal or replacement on its mount always ends it |
| Only the writer's child counted as the writer | `system("mv tmp final")` put the temporary's stale bytes in place | Any descendant counts, and an empty version replaces nothing |
| Any close published a lone `ftruncate` beside another opener | Closing a copy of the descriptor published an empty file | Only that handle's release does |
| A rename over a file with a writer published the draft | A killed writer left half a file | The old file's writers keep the name until the draft is saved |

A synced rewrite is refused if another machine has renamed a new file over it, where it used to replace that file. The entry does not tell this from a rename away followed by a new file,
and the refusal keeps both sides' bytes.
