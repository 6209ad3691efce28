# The mount's core runs in the simulator

## The problem

[The rules for files](a-local-disk.md) could be tested only on real mounts. There a race needs a loaded machine, a failure cannot be replayed, and no test lost packets and servers while it compared exact bytes.
The drafts included FUSE, `/proc`, the outputs and the commits behind a job, and nearly every function took the whole mount as its argument.

## The options

| Option | Verdict |
| --- | --- |
| Rewrite it as new types: one local file with five states, and a table of them | Not now. It changes behaviour and structure at once, with only real mounts to tell the difference. The fake Linux makes that safer later |
| Fake `/dev/fuse`, and run the whole mount | It would cover renames and locks too. But libfuse, the helper threads and `/proc` would all need fakes, and none runs in virtual time |
| **Move the code as it is, behind a few interfaces** | Chosen. The mount's and the outputs' 61 system tests passed unchanged |

`Pages` was planned with three calls, and has seven. Linux keeps a file's size apart from its pages, and the waits for readers and for pages on their way are calls too.

The fake repeats about 40 lines of the dispatcher's glue, and takes no real locks. Jobs' `Sink` has no fake. Those are the next things to move.

## What it found

Its first 1,200 runs took two minutes on four cores, and four failed.

| Seeds | Cause | Now |
| --- | --- | --- |
| 1 | A process that had emptied a file through a second descriptor stopped counting as its opener when that was released. Its last close then published nothing | It counts while it has any handle |
| 1 | A follower of a log that had been emptied on its machine mirrored unsaved lines, and another's lock got `ESTALE` | The lock saves those lines first |
| 2 | The test was wrong. A reader that comes to share an appender's pages gets whole lines, but its own machine's first | It requires each line whole and once, in its writer's order |

Both bugs showed on real mounts at the first try, once their stories were known.

Of the next 2,900 runs, four failed. In three the model was too strict, since only an append is published whole. In the fourth an appender's open had been sent back once, and the inode that it found next was given up at
another's release, so it got `ESTALE`. A saved draft is now kept while such a writer is on its way. That race has not been staged on a real mount.

Three flaws can be planted in the fake: it keeps pages that it is told to drop, takes turns without the file's lock, or hides its readers. They give wrong bytes, torn lines and zeros, as on the real Linux.
