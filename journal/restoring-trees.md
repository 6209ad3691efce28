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
