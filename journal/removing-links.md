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

## Release 0.5.0: a symlink after all

**The problem.** The guard guessed wrongly both ways. `rm $(find shot -type f)` emptied a linked library. And a file browser or Samba, which lists each folder on the way, looked like a remover, so nobody could delete
in a shared show. That took 317 lines and four kinds of look in `/proc`, and six tests were expected to fail.

| Design | Verdict |
| --- | --- |
| More cases in the guard | A browser and a remover make the same calls |
| A symlink to the directory's home | The artist has no path to it, which is the point of a share |
| A symlink into one hidden folder at the root | `..` would leave the link's folder, and the mount would have to remember every link for good |
| **A symlink to a hidden name beside it** (chosen) | It keeps no state, and `..` is as before. Twenty removers leave the same names as on a local disk, in a mount and in a job |

The cost is the one for which this lost before: `tar` and `cp -a` do not enter a link. Users know that rule from every other symlink, and nothing is destroyed by it.

- **Long names.** A digest in the hidden name would have needed a search of the folder to undo it. But Linux leaves the limit of 255 bytes to each file system, and FUSE passes 1,024. So the hidden name is simply longer.
- **The shared index.** A first trial left links to the mount. Then every `stat` of an artist's job would cross FUSE, since her show is a link. Two records, one for each name, would have had to be forgotten together.
  One record serves both, and the reader checks that no stored name has the hidden one.
- **Jobs** get their folder with each link under its own name. The processor still resolves hidden names, since outputs, arguments and stored symlinks have them.
- **A rename between a link and a file** is refused by the servers, which take the link for a directory. The mount first removed the link, which left the name missing for an instant. The servers now allow both ways
  to a caller that names the version which is to go. That needs no new field, and the steps are ones that 0.4.0 applies.
- **Unpacking an archive over its own folder** removed the link, and made a symlink that led nowhere. Remembering removed links in the mount would have failed across machines and jobs. The history has them already, so a symlink
  to its own hidden name now restores the last link of that name. That needs no more rights than `wick restore`. An archive that is unpacked elsewhere still has a dead symlink, as any relative one that leaves its tree would be.

**Full paths.** `wick mkdir -p $PWD/x` built a stray tree, named after the mount's folder. Where the name space has that folder too, letting the mount win would turn `wick rm /show/x` on a mount at `/show` into a removal of `/x`,
and letting the name space win would keep the bug for everybody who has met it. So that case is refused. Outside a mount nothing changes, and a target whose first name is not on the local disk costs one `statx`.

**Listings.** A workstation fetched the page after the last name only when the program asked for it, and so met the names that the program had just made. It now reads 4,096 names ahead. Leaving out this mount's own new names would
end such a loop in a folder of any size, but needs a set for each open directory, and ext4 promises no more than this.
