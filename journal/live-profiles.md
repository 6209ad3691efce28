# Live profiles

The leader's part in this has since gone to [mates](mates.md).

## The problem

[A shot's first frames](first-wave.md) are its slowest. Only jobs that have ended add to a profile, so each of them waits for every tile, although four in five of its tiles are the others' too.

## Options

Only the last was built.

| Option | |
| --- | --- |
| Running jobs put their profiles as they go | The last writer wins, and each put and get is the whole profile |
| The leader keeps a log, and each job reads all of it | 700 jobs would each hear of the others' private tiles, which are a fifth of all |
| **The leader counts each leaf's readers, and passes on the popular ones** (chosen) | A job tells only what it has not been told, and hears of each leaf once |

A part is named by its file's object number, and a job fetches only from files that it has opened. So no path or capability reaches the leader, and no name is looked up for a guess.

Leaders' loops are the pool's [first limit](where-the-time-goes.md). So the leader, and not the job, chooses the pause between calls: 40 ms, or as much more as keeps all its callers within 1,000 calls a second.

## How far ahead

The first version fetched 32 MiB on trust, as a profile does. That was wrong for frames that start together. One that keeps up with the others has read all the popular tiles that it wants, so those
that it lacks are just those that it skips. Only a frame that is behind gains.

`bench/frames/run.py --offload --loss 0`, at a round trip of 1 ms, on 8 cores of a machine at a load of over 130. Each cell is one run, on new data, and the times were only noise.
A *wait* is a read of a tile that was neither cached nor on its way.

| The lead at first | `--shape pool`, 9 of 12 frames at once, 50 MB each: waits; bytes on the wire for each useful one | `--shape small`, 12 at once, 30 MB each |
| --- | --- | --- |
| Nothing is fetched | 46,393; 2.00 | 6,266; 1.60 |
| **2 MiB, and a sixteenth of what the job has read** (chosen) | 32,237; 2.05 | 4,312; 1.94 |
| 8 MiB | | 3,890; 2.03 |
| 32 MiB | 28,232; 2.04 | 3,381; 2.06 |

So it spares three waits in ten, for 2 to 21% more bytes. A longer lead spares a few more, but at full size the links are nearly a limit too. In this benchmark all frames read in one order, so the
foremost gains nothing, and it sets the wave's end.
