# An artist's desk

## The problem

On a workstation's mount, at 2% loss and a round trip of 1 ms, `tar x` took 10 ms for each small file, and frames played at 380 MB/s.
`bench/desk/run.py` measures it.

## Small files

Each file waited for three commits, of two round trips each: the reservation for `O_EXCL`, the pending version at its close, and
the naming at its release. Only the second makes anything durable.

| Option | Verdict |
| --- | --- |
| Claim the directory, as a job does | Every reader would recall it, so a job would pay for inputs that had just been unpacked, and a dead desk would stall listings. Not built |
| Name the file at its close | Linux does not say which close is the last |
| Reserve all the directory's free names | Chosen. It hides nothing. The naming now runs beside the next file's close |
| Have each member sync a change before it is ordered | It would save the remaining round trip between the servers, and is the only way to 2 ms. Not built |

On a busy 32-core machine, one run each, in milliseconds for a file:

| | Before | After | After, at a round trip of 5 ms and no loss |
| --- | --- | --- | --- |
| `tar x` | 12.1 | 7.1 | 17.0 |
| `cp -r` | 12.0 | 5.5 | 14.4 |
| `git clone` | 17.2 | 9.4 | 22.0 |
| `git checkout`, which removes each file first | 15.1 | 8.8 | 27.2 |
| `rm -r`, which was one commit already | 4.7 | 3.9 | 13.1 |

The grant must wait until the holder's cache has heard of every earlier change. Without that, two machines got one name. The first test of
that race missed the planted bug, until it lost a fifth of its packets.

## Large files

The mount's one loop did all the work for each byte, since only processors had couriers. And each frame began with a miss. Now the mount
has couriers, and fetches up to 64 MB of a numbered sequence ahead, once the middles of two neighbours have been read.

Forty frames of 12 MB, and a save of 100 MiB, twice each on that machine:

| | Playing, MB/s | The loop's core-seconds for it | Saving, MB/s |
| --- | --- | --- | --- |
| Neither | 364, 369 | 0.66, 0.62 | 327, 369 |
| Couriers | 588, 526 | 0.29, 0.23 | 402, 452 |
| Couriers and the next frames | 1,253, 1,240 | 0.24, 0.19 | 371, 462 |

Minutes later, with the machine busier, all three played at 210 to 310 and saved at 130 to 200. The gain needs idle cores.

## Both together

On a quiet 32-core virtual machine, three runs of each in turn: the median, and the range.

| | Before | After |
| --- | --- | --- |
| `tar x`, ms a file | 8.1 (8.0 to 8.4) | 5.2 (4.9 to 5.2) |
| `cp -r` | 7.6 (7.3 to 7.8) | 4.5 (4.1 to 4.6) |
| `rm -r` | 3.6 (3.4 to 3.7) | 3.7 (3.4 to 3.9) |
| Saving 200 MB, MB/s | 429 (416 to 432) | 561 (525 to 615) |
| Playing 12 MB frames, MB/s | 557 (462 to 578) | 1,427 (1,423 to 1,545) |
