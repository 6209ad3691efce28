# Removing a link to a directory through a mount

**The problem.** Linux takes a link for a directory, so `shutil.rmtree(LINK)`, `find LINK -delete` and `rsync --delete` above it emptied the library
behind it. Only a program that was called `rm` was stopped.

**Prevention is not possible** while links work as shared folders. `find LINK -name X -delete` must work there, and if every name matches, its calls are
those of `find LINK -delete` but for the last. Whatever lets the one remove a name lets the other. These were considered and not built:

| Rule | Why not |
| --- | --- |
| Show links as symlinks | `tar`, `cp -r` and `find` skip their data in silence |
| Refuse every walk that starts at a link | It breaks `find -delete` in every shared folder, and misses `rsync` |
| Hold removals back until the walk ends | A call that has returned would not be durable |
| Restore all that was removed since the walk began | The two clocks need slack, so it brings back what others had removed on purpose |

**The rule.** The mount notes the names that a process removes behind a link that it has opened. If it has left nothing that it could remove, and either
asks to remove the link or has been refused some name, they are restored. The call then fails with `EPERM`, so no undoing is silent, and a plain `rmdir` still
removes the link. The second condition is needed because `rm` never gets to the link once a sealed tree or another link inside has refused it.

**A wrong guess.** At first a refusal excused the whole top-level name above it. In a share with one top folder, a single failed `unlink` then undid all that an
application had removed. The test now follows the refusals down.

**Open files.** The independent check found that the repair lost files that were still being written there, since the history cannot give a file back
to its writer. So a process that is listing a directory behind a link may not remove a file that this mount has open for writing.

**What remains.** This repairs, so others see the names missing meanwhile, and a program that is killed midway, or stops at its first error, leaves them in the history, as does one
that starts a process for each name. With `--allow-other`, Linux refuses by mode without telling the mount. `rm -r LINK` used to be prevented, and is now only repaired.
