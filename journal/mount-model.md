# Generated calls on the mount

**The problem.** The independent check of release 0.3.0 found losses that needed no fault, only an order of calls on two machines that no test had tried. The
random calls that existed compare with a local disk, so they never hold a file open across another machine's change.

| Option | Result |
| --- | --- |
| Predict every file's bytes | Not built. A log is saved by a timer, so the same calls have several right outcomes |
| Run the calls at once, and check the end | `test_mount_rotations.py` does. It cannot have removals or truncations, since any loss might be theirs |
| One call at a time, with a third machine that looks after each, and rules for what may have changed | Chosen. A seed fixes the order, and a failure names the step |

Each seed leaves out some kinds of call and favours others. Eight seeds run at once, which keeps the mounts busy.

## What it finds in 0.3.0

`WICK_SEEDS=400` failed 50 of the stories of records. With 160 seeds, 33 stories of locks failed, and one of closes.

| Bug | Story | Seeds |
| --- | --- | --- |
| Synced writes vanish after a rotation | Records | 143, 207, 382 |
| A removed file's writer overwrites another file | Records | 189, 279 |
| Truncating an open log erases later appends | Records | 43 |
| Renaming a new log erases later appends | Records | 116, 247, 291 |
| A second new lock file has two holders | Locks | 19, 24, 26 |
| A lock leaves an inherited descriptor stale | Locks | 12, 23, 29 |
| A read overtakes a close | Closes | 64, once. It is a race, so no seed repeats it |

The seeds were matched to the bugs by reading their calls. For the third and fourth the story stops at the cause, which is a change that takes effect long after its call.
The suite runs 32 seeds.

**Wrong guesses.** The first model failed 16 of 600 seeds on the mended mount, all by its own mistakes. It had forgotten that a writer's own rename or truncation waits for
its draft, and that a rewrite is saved whole under its old name. It then passed 600 seeds, and 400 with random pauses that let the timers run.

**Not covered.** A job only appends and saves whole files, since one whose save is refused prints no more. No story reads the history, or kills a mount.
