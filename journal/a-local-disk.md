# The mount's files behave as on a local disk

## The problem

Release 0.4.0 published a file at its last close, unless a writer had been killed. Linux tells a FUSE server neither which close is the last nor who wrote, so the mount inferred both, from pending versions,
process trees, exit statuses and descriptors. It also gave a file's readers and writers different inodes. While that release was made, its known issues went from 50 to 73, and about two fifths of the new ones came
from its own fixes. Plain use failed: a program missed its own edit through a second descriptor, `monitor > stats & kill $!` left no file, a closed file waited for a pool of workers, and two machines could not write
halves of one file. [The earlier rules](five-rules.md) and [sequels](sequels.md) are what this replaces.

## The options

| Rule | Result |
| --- | --- |
| Publish at every close | A lost processor left half a file, which a retried `make` trusted |
| Wait for the last close | Files hid behind idle forks, and sound jobs failed |
| Publish at every close, but keep a new or emptied file private until its opener has closed it | Chosen. A prototype of under 200 lines was run on 79 cases beside a local disk. A killed or lost `tool > out` kept the old version |

What is given up is in the changelog. The largest loss is that `dash -c 'tool > out'` on a workstation leaves half a file if the tool crashes, since dash is the opener. A local disk does the same.

## Choices within it

| Question | Options | Chosen, and why |
| --- | --- | --- |
| When is an opener's other copy looked for? | Only while the file is empty or had one before, or at each of its closes | At each. Otherwise bash's `exec 3> f; echo half >&3` publishes at once |
| What does a merged save do to the draft? | Swap it for the merged one, as before, or leave it | Leave it. The size then never changes outside Linux's turn, and the draft is always what the pages were read from |
| What has a mapping changed? | Whole pages, or the bytes that differ | The bytes, up to 65,536 ranges. Whole pages would undo another machine's locked range in silence |
| A write into bytes that were appended and are unsaved | An edit at that offset, or part of the appended tail | The tail. An edit would overwrite another machine's lines |
| Does an isolated job's close wait? | Always, or leave it to the release under a claim | The release, as before. If the file is still open at the job's next change, output or recall, it is published then |
| `FUSE_ATOMIC_O_TRUNC` | Keep it, or do without | Without. In a prototype 37,169 of 51,426 racing appends were misplaced with it, and 0 of 53,113 without. It costs one more request for each `>` on an existing file |
| Followers of a log that their machine appends to | One inode, or their own as before | Their own. With one, the prototype gave torn lines |
| How does a follower avoid the zeros of its old last page? | Write the rest of that page through the mount first, or wait for its readers as before | Wait. The write gave no zeros in 7,751 growths of a prototype, but cannot serve a request for the size, a read-only file or a running program, so both would be needed. Instead a file's first growth searches all processes, and after it Linux asks for the size, which names each reader |
| How does a creator learn that its name is wanted? | Any recall, or a flag in it | The flag. A job's reservation is recalled by every lookup, which would show viewers an empty frame |

## What went wrong on the way

- Without atomic truncation, `open(O_TRUNC)` and `truncate(path, 0)` are the same request. Giving it to any handle of that thread kept a log's truncation unpublished, and it later erased another machine's lines. The generated
  stories found that in 9 seeds of 300. A truncation by name follows a lookup, and the open's does not.
- An opener was forgotten at its close. A lock that was lost during that close then fenced nobody, and an empty file replaced the next holder's version.
- Pending versions had also kept two jobs from deadlocking as each unmapped a file in the other's claimed folder. Now no recall waits for such a release, which ends the case of locked files too.
- A child's `execve` closes its parent's descriptors, and waited 30 s for a write that had yet to change anything. A file now counts as changed only once a write has taken effect.
- Four looks at waiting threads were meant to be enough. But `tool > log 2>&1` sends no request for the `2>&1`, so a tool that crashed before its first line failed its task. The delayed look at its standard error stayed.
- An exclusive file that had been shown empty counted as emptied, and its idle creator's lock then erased what another machine had written.
- The loser of a close race for a name was refused before the winner's reservation could be recalled, and found no file. It now asks once more.
- A comparison with a local disk by somebody who had written none of it found five more. A link or rename did not collect a mapping's stores, so a linked file stayed zeros. `ftruncate` left the tail of another machine's
  longer version. A crashed file was dropped only at its release, so `mv f f.bad` lost both names while a helper lived. The death of an earlier opener dropped a later one's file. And a file stayed a log after its appender had gone.
- A lookup that met another's update in place found the inode current, and returned before Linux had the new size. The exact model caught it once, on a loaded machine. A lookup or lock now waits for that turn to end.
- The same comparison found zeros in 5 to 10 reads of 700 growths, of a file that was open for writing too. Only a follower's requests for the size had waited for its growth.
- Copies were first sought only below descriptor 20. With 17 other files open, closing a copy, as NumPy's `save` does, then published half a file.
- During an update, a mapping's page was compared only with the old version. One that had been read again already made another machine's bytes count as changes, and 1 run in 4 lost stores. It is now compared with both.
- The exact model's stories shared their mounts, so one's unlock published another's edit, as it should. Each now has its own.

## What it costs

No timings were taken. By count of commits: a workstation's close takes one where it took two, so a close and a rename take two as before, and git's link and removal of an object take one more.
Each child's close of a changed log or edit now takes a commit.

## Real programs

Each ran on a local disk, on a workstation's mount and in a job. A second mount then gave the same result as the disk, also where the result was a declared output. The counts are from one run, with no index on the workstation.
A job's requests include Linux's own, such as `FORGET`. A commit is one call that changes names. The journal has no counts of these same runs for 0.4.0.

| Program | Workstation: requests | Commits | Job: requests | Commits |
| --- | --- | --- | --- | --- |
| Blender saves twice, and renders 3 frames | 196 | 9 | 188 | 10 |
| POV-Ray renders a frame twice | 273 | 7 | 137 | 6 |
| FFmpeg encodes 25 frames | 133 | 1 | 171 | 2 |
| The same over an old file, with `+faststart` | 141 | 1 | 105 | 2 |
| `make -j4`, 21 files | 1,611 | 44 | 1,372 | 22 |
| Ninja, the same | 1,958 | 102 | 1,816 | 68 |
| git adds, commits and packs 100 files | 13,507 | 869 | 12,807 | 16 |
| SQLite, 51 transactions | 2,670 | 206 | 2,510 | 207, or 4 as an output |
| `rsync -a`, 100 files | 2,902 | 460 | 2,709 | 2 |
| Samba is sent 100 files | 2,706 | 219 | Not run | |

Samba's puts, gets, renames and removals differed from the disk's in two stated limits: it cannot keep DOS attributes in extended ones, nor overwrite a file that has two names.

Workers that made random calls and were killed at random, on two mounts and in jobs, while the servers were paused, found [a crash](bugs/killed-close-crashes-a-processor.md#the-same-at-a-jobs-end), and [a fence](bugs/one-move-holds-up-every-failure.md) and
[a rename](bugs/second-rename-waits-for-itself.md) that never ended. Once, before that rename was mended, a job's killed processes waited for over 25 s in `write` and `fstat`, and the job then succeeded. That is unexplained, and 25 more runs of those calls did not show it.
