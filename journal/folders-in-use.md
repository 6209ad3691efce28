# Keeping a folder in which a new file is being written

## The problem

`(echo first; sleep 6; echo last) > shots/sh010/cache.txt` on one mount, and `find shots -type d -empty -delete` on another, both exited
with 0, and the file was gone with its folder. The servers hear of a new file only at its first save, so the folder was empty to them.
The close did fail, and the bytes went into the history one level up, but shells ignore an error from `close`.

## Options

None but the last was built. The costs are counted, not timed.

| Option | Cost | Verdict |
| --- | --- | --- |
| Reserve each new name, as `O_EXCL` does | A round trip and a commit for each create | Too dear, and two machines' `>` to one name must both succeed |
| The same in the background | A commit for each create | Wrong on a workstation: `open` returns, the program tells somebody, and the removal still comes first |
| The removal asks the folder's cache holders, who may refuse | Nothing | Leases lapse after a third of a second and die with their leader, and busy folders are not leased at all |
| A save brings its removed folder back | Nothing | Nothing is lost, but `rmdir` has still said that the folder was empty, and `mv -T` has taken its name |
| One shared claim for each mount and folder (kept) | A round trip and two commits for the first plain create in a folder within 10 s | |

`tar`, `cp` and `git` create with `O_EXCL`, which has a reservation already, so they pay nothing.

An isolated job can tell nobody of a file without passing its commit queue, so it takes the claim late: within 100 ms, or before its next batch or
output. A job that saves its file sooner takes none. One that keeps a new file open for longer pays two commits, off its path. Only its
first batch or output can wait for one of them.

## Traps

- The claim is filed under the name `/`. Under the empty name, each lookup in a folder of frames would pass over one claim for every processor.
- If it kept jobs from claiming the whole folder, as other claims do, each job would commit its changes one by one for 10 s after a
  workstation's save. So it does not, and the grant says that the folder is occupied.
- It does not wait for another job's claim on the whole folder. Each job's batch waits for its own occupancies, so two could wait for each other.
  If that job has just removed the folder behind, its batch is refused and it fails, before anybody has seen the removal.

A machine that is silent for 2 s loses the claim, since a dead one must not keep a folder for ever.

## Test

`tests/system/test_folders_in_use.py`.
