# Reading what no profile has

## The problem

Profiles made the benchmark's jobs fast, since each has had a similar job before it. So 22 everyday commands that the benchmark
lacks were run on fresh inputs: FFmpeg and OpenImageIO on frames, `zip`, `cp`, `rsync`, Git, CMake, Node, Perl and others. A
temporary log recorded each FUSE request and each call. The round trip was raised to 10 ms, and the time that a job
spent blocked was divided by that. The machine had a load of 15 to 50 on 32 cores, so trust the counts and not the times. Each
figure is from one run, or is the median of three.

The worst cliffs were in writing, and [have their own entry](name-claims.md). This one is about reading.

## What each change gained by itself

| Change | Job | Round trips before | After |
| --- | --- | --- | --- |
| Follow a numbered sequence | FFmpeg reads 24 frames of 0.9 MB | 96 | 16 |
| Follow ELF dependencies | The first run of `oiiotool`, with 346 MB of libraries in the name space | 883 | 354 |
| Read ahead in a file that is mapped and closed | The same | 354 | 121 |
| Follow a walk | `grep -r` of 144 files in 13 folders | 13 | 5 |
| The same | `cp -a` of that tree, with its writing | 36 | 20 |
| Resolve guesses through directories that the job has claimed | `zip -r` of that tree, with its writing | 20 | 12 |

Two more changes saved processor time instead.

- **Text that leads nowhere is no longer followed.** Base64 has many slashes, and trying it as paths took 23% of the loop in a
  profile of `cp`, NumPy and Node. An open also waited for those guesses. With both mended, `cp -a` took 350 to 490 ms beyond its local
  time, from 640 to 770.
- **Chunks are fetched in the order of first use,** not by their numbers. Two alternated runs on an 8-core VM, at 2% loss and
  1 ms, took a cold `python` from 132 and 126 ms to 103 and 111. A cold `toolchain` went from 172 and 155 to 152 and 159, which is no
  gain beyond the noise: it needs nearly all its bytes before it can do much.

## Wrong guesses

- **Following ELF dependencies was expected to end the loader's waits.** It left 354, mostly scattered page faults in a few large
  libraries, which the existing rule (fetch a file whole once its misses have cost as much) should have caught. That rule had never run for a
  library. A passed-through file is released at `close`, even while it is mapped, and reading ahead stopped with its last reader.
  So the older bug was worth a third of the gain, and profiles had not been learning such files' later chunks either.
- **A walk was first to be detected by a listing and two opens.** `make` and Python do exactly that in folders that they only search,
  and would have fetched thousands of files on every run. So the sign is that half of a folder's files have been opened.
- **The walk did nothing for `zip`,** which creates its archive first. The job had claimed the folder above the tree, no cache may hold a claimed
  directory, and so every guess through it was dropped. That held for all kinds of guess.
- **Spending each miss's credit on ever more distant folders** was reasoned through and not built. At 1 ms a miss earns about 1 MB, and
  Python's standard library would be bought only after as many misses as it causes now.

## What is left

The first job of its kind waits about 44 round trips for `python` and 19 for `clang`, by how its overhead grows from a 1 ms to an 11 ms round
trip. Python misses once in each package's folder. Such a miss costs two round trips, since the file's holder must ask its
group whether the capability is valid. Nine of Clang's are the start, the commit and the read that every job has.

A warm import of NumPy, SciPy and pandas makes 1,340 requests that the job waits for, and 873 of them are opens. An open cannot be
answered in the preloaded library without giving the program a descriptor of some other file, whose device, inode and locks would differ.
Opens with no message would need a second, read-only connection for trees that the job cannot change. That was not built.

On a quiet 8-core VM, an open and a close took 45 to 75 µs against 3 on a local disk. Wick's handlers were under 5% of the loop's
time, and the interrupt with which a reply wakes the job's core was 26%, or about 20 µs. Keeping the job's core from halting, with a spinner at idle
priority, made it slower: 80 to 140 µs. `cp -a` of 144 files took 69 to 78 ms as it is, 90 with the spinners, and 48 to 52 with the job
and the loop pinned to one core, against 10 locally. A job cannot be pinned without changing what it sees, so that was not kept.
