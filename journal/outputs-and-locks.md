# Declared outputs under locks

## The problem

A declared output appears when its task ends, long after the task has let go of the lock under which it changed it. Eight fixes had made the mount guess
which names were locks: by `lock` or `mutex` in the name, by `mktemp`'s pattern, and by whether a program was called `rm`, `cp` or `mv`. Three known losses
remained (other names, missing folders, symlink chains), and two kinds of needless failure (scratch folders, idle looks).

## Options

A model tried every interleaving of 436 scenarios, with failures and freezes. The figures count scenarios.

| Candidate | Wrong result | Deadlock | Other harm |
| --- | --- | --- | --- |
| By name, lock not called one | 207 | 0 | |
| By name, lock called one | 55 | 0 | |
| Hold everything after the first change | 0 | 32 | Stale locks, lost checkpoints |
| Hold only the releases | 0 | 32 | Frames that share a log run one by one |
| Others' opens wait | 0 | 288 | Viewers wait for the render |
| Validate every version seen | 110 | 0 | Blind writers fail |
| Publish at close, and undo | 436 | 0 | Failed work is seen |
| Watch the lock, and take it again for the commit | 0 | 0 | |
| The same without taking it again | 186 | 0 | |

What was built differs from the model's winner in two ways. Those were argued and tested, but not modelled.

**The locks are passed, not held.** Holding them all needed an all-or-none protocol, a fenced claim on each, and more claims than a mount may have once a
task has made thousands of temporary files. Instead the task first guards its outputs, so that any look waits, and then finds each lock free at some instant.
Whoever looked under the lock earlier has left it by then, and whoever takes it later waits at its look. So only the guards need fencing, locks are tried one
at a time, and a task at whose outputs nobody has looked has nothing to do: its own release was that instant.

**A watch is erased, not recalled.** With recalls, a holder could take the lock, watch it and let go between another task's recalls and its commit. Erasing it
in the step that uses the name is atomic, and nobody who takes a lock waits for a dead processor.

## What failed

- The first build let any look end a guard. Python lists its working folder as it starts, so the next frame's start made this frame wait for the GPU. A guard
  is now kept if the locks are free at the recall, up to 16 times for each task.
- Holding the guards firmly while the locks were tried stalled for seconds: a holder's unlock waited for a guard, and the try waited for that unlock.
  Until the commit is sent, a look now waits only 50 ms, which doubles at each repeat. Each task's start also recalled the guards in its working folder.
- Under load a lookup timed out after 30 s. Jobs on one node waited for each other's fetch of a folder, and that fetch was waiting for the waiter's guard.
  Such a wait now ends after 250 ms.
- Watching each name of a scratch tree ran into the limit of 1,024, and the rest counted as shared. Nobody can take a lock in a claimed directory, so those
  watches wait until it is given back, and go with it if it is removed.
- The model has no change outside a lock. A task that appends first goes on seeing that old version under a later lock, although the lock's *earlier* holder
  has saved since, and no watch can tell of that holder. Such a look makes the bracket shared. Behind a scratch folder that is a needless failure, which only
  moving the draft onto the newer version at the look would end.
- A descriptor from before a lock file hides the same. Counting every such descriptor failed `cp list scratch/`, so the servers are asked whether it is outdated.
- Linux looks a name up twice in one call if it has an older inode there, which made a look of a blind append.
- Setting the folder's time when the guard is granted, as other claims on names do, would have hidden the output's later appearance from `git status`.
- Counting every `fstat` failed 2 of 40 frames that ran bash's `echo >> log` under a lock folder, since C's streams call it to size their buffer. A program that
  decides on a header makes the same request. So under a lock file it counts only if the log is empty, and under `flock` always, where appends were never merged.
  A program that keeps a size from `fstat` as its line's offset, under a lock file, is still misled. One that asks `lseek` is not.

The model had one output and no blind write after another. [The order of writes](order-of-outputs.md) ended what that hid.

## What stays

- **Two reads with no lock.** The task reads, another saves, the task reads again and writes from its first read. The same calls in the same order lose the
  update on a local disk. The only window that Wick adds, from the write to the commit, is closed by the condition.
- **`cp -p`.** The result is that of a local copy made when the task ends, which leaves what was built earlier looking newer too. Replacing the time would
  make `rsync -a` and `tar` wrong instead.
- **`cp` at a missing output** still has its `O_EXCL` dropped by the program's name. `cp` and `cp -n` make the same calls. Without that guess, frames that
  copy one shared file fail, whether the name is reserved or the commit is conditional.
- **No queue.** A task polls for a lock file, as its programs do, so holders that follow each other with no gap can keep it waiting.

## Cost

Each look at a file with an output's last name is a FUSE request. A task that ends a bracket waits for one round of commits, and so does one that renames a
file that it made with `O_EXCL` onto an output. A task that writes its outputs directly has no new call to the servers.
