# Exclusive creates for tar

[Claims](claims.md) have since replaced these reservations.

## The problem

`tar` creates every file with `O_EXCL`, and reserving a name is a commit. Unpacking 1,613 names on a mount took
12.0, 9.5 and 8.7 s, against 8.6, 8.6 and 7.5 s with `--overwrite`, which does not use `O_EXCL`. The runs alternated
on a very busy machine.

## Options

- Keep reservations in the leader's memory, or answer before the commit. Not built: after a failover two machines
  could both have created the same lock file.
- Reserve whole a directory that the mount has just made. Not built: `mkdir out` followed by jobs that write into
  it would make those jobs wait.
- Reserve any directory whole, but only during a run of exclusive creates and only for 225 ms. Absence comes from
  the name cache. Afterwards the same unpacking took 8.0, 7.7 and 8.6 s, against 8.0, 8.3 and 8.8 s with
  `--overwrite`: the difference has gone. Single creates still take the plain path.

## The wrong guess

The reservation was expected to be a third of each file's time, as one of three disk syncs in a row. It was about a
seventh. `strace -c` showed 2.3 ms a file in `close` and 1.6 ms in `utimensat`, against 0.6 ms in `openat`.
