# What `restore -r` means

**Problem.** It had been mended for one case after another, and the next check found five more in which it succeeded with the wrong
tree. What it misses expires in a day. The history does not say which removal was the mistake, so no choice is always right.

**Options.**

| Choice for a name with several removals | Fault |
| --- | --- |
| The fullest directory | A removed directory cannot be looked into until it is back |
| A directory before any file | After `rm -r shot` it gives an old `cache` directory for the symlink that was there, so it does not undo `rm -r` |
| The tree at an instant | Renames leave no history |
| The last removal, naming all others | Sometimes the user must go a step further |

**Chosen.** The last: each free name gets back what was last removed from it, and whatever else was removed is named. It always
undoes the latest `rm -r`, and is never wrong in silence. A directory that is left behind gives status 1. A file gives only a line,
since linkers and editors remove and remake files all day, and a status that is always 1 would say nothing.

Hard links come last, and the latest removal first, because the first name to return gives the others its mode and time.

**What failed.** At first every directory that was left behind gave status 1. So whoever followed the advice, and restored the
earlier directory, could never get 0. And an exact undoing of `rm -r project` failed if `build` had been remade that day. So a
name that is as it was when its parent went, or has what was restored before, now gets only a line.

`tests/directory/restoring_test.cc` compares the tree, the status and the names that are reported with a model, over 240 restores.

## Programs' own tidying

**Problem.** "It replaces nothing" sounded harmless. But SQLite commits by removing its journal, so bringing that back made the next reader roll
the last commit back: 2 rows of 3, with status 0, in a database that nobody had removed. Git's locks came back too.

| Option | Fault |
| --- | --- |
| A list of names such as `-journal` and `.lock` | Every program that is not on it |
| Leave names that lived for under a second | A long transaction loses, and a frame that is removed at once is not restored |
| Only restore into directories that were removed too | It misses the commonest accident, and `rm -r shot` would still revive an old journal |
| Leave names that the process which made them removed | A file that one file browser both copied and deleted needs `--tidied`. It is listed |

**Chosen.** The last, since it rests on a fact that the mount sees. If a name's last removal was tidying, no earlier one comes back either: a
journal that a crash had left, and that another process removed, would undo all commits since.

**A wrong guess.** The process's id and start time seemed to be enough. But `bash -c 'echo x > f; rm f'` becomes `rm` without forking, so the
removal looked like the maker's. The mount now compares the program's inode too.

**What it does not catch.** A lock that one process makes and another removes, as with `touch` and `rm` in a script, comes back. So does a
journal or write-ahead log whose last remover had not made it. That one only repeats a rollback or a checkpoint, unless the database has since been replaced.

**Overwritten files.** With `--within`, it seemed natural to bring these back unasked. But the database beside the lost frame has been
overwritten within the hour too. So they are listed, and `--overwritten` restores them. A restore of nothing now fails, since status 0 was taken for success.

**Batches.** The names whose choice is plain share a commit, 256 at a time, after one listing has shown which are free. 5,000 frames with a round trip of 1 ms
come back in 0.3 s, against 0.4 s for saving them. 40,000 files in 40 folders come back in 1.1 s, against 4.6 s. Each is one run on a busy machine.
