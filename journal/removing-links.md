# Removing a link to a directory through a mount

**The problem.** Linux takes a link for a directory, so `rm -r LINK`, `shutil.rmtree`, and `rsync --delete` above it emptied the library behind it.

| Rule | Verdict |
| --- | --- |
| Stop programs that are called `rm` (release 0.2.0) | Misses all others |
| Restore the names once the program reaches the link itself (release 0.3.0) | Others saw them missing meanwhile. A remover that was killed, stopped at an error or started a process for each name left them to expire |
| Show links as symlinks | Exact, but `tar`, `cp -r` and `find` would skip their data in silence |
| Hold removals back until the walk ends | A call that has returned would not be durable |
| Refuse only programs that descend, or that shun symlinks | A hand-written remover loses the top folder's files before it is recognised |
| **Refuse whoever has listed the link from outside** (chosen, and then narrowed) | A remover must list the link before its first removal, so it never gets one |

**A wrong guess** was that prevention is impossible. That rested on `find LINK -name X -delete` having to work, whose calls are a remover's. It now fails
with `EPERM`, and works from inside. That is the cost.

**A second wrong guess** was that any listing could count. SQLite then could not remove its journal, `make` its failed target, or a Python script any file beside it. So a closed
listing of the top folder alone is harmless unless the program shuns symlinks, and a program may remove what is new. And a script that scanned a tree and then waited was taken for a browser.

**The edges.**

- Perl's `remove_tree` enters the link first. It gives itself away by an `lstat` from outside, so a job's index leaves that call to the mount. That of `rsync` into a link does not count, since it goes by a descriptor.
  Where Linux hides the caller's call, any look from outside counts.
- `find` opens with `O_NOFOLLOW`, and so has said that it means no link's contents. That binds its children and the reader of its output. A shell's `LINK/*` does not.
- A program that makes a file there is no remover, as `gzip -r` shows. Nor is one that sleeps by itself after a listing. One that is stopped, starved or waiting for the servers stays bound.

**Looked at again, and left.** A `**` pattern and BusyBox's `find` shun symlinks by `lstat`. Binding the children of such a walk would refuse every `rm` that is typed in that shell
afterwards. Binding `find`'s process group, where its pipe is hidden, would do the same to a whole script. And `import` followed by `rmtree(LINK/sub)` makes the very calls of a hand-written remover, so it stays refused.

**What remains.** A list of names that reaches `rm` in any other way, as in `rm $(find LINK -type f)`, is the same as names that were typed. A hand-written remover that is given
the link itself, and would follow a symlink too, takes the top folder's files until it descends. Renames are not refused.
