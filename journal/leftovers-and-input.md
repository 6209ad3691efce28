# Two rules in place of two sets of guesses

## Leftovers

**The problem.** [The old rule](filters.md) told a filter from a background process by its past, with records that the preloaded library wrote at every
`exec`, `dup2`, `pipe` and `read`. It took about 900 lines, and its paragraph in the manual did not let a reader predict it. Of 46 wrapper scripts that were written to try it, 7 of the 38 sound ones failed. Of the
8 faulty ones, 4 lost output with status 0, and 3 of those said nothing.

**The rule.** A leftover is waited for if it reads a pipe or is writing a file, which one look in `/proc` shows. It cannot be right about every sleeper, so the report names each process that it kills.

| Of the scripts | 0.4.0 | Now |
| --- | --- | --- |
| Sound ones that fail | 7 | 1, which leaves a monitor running that writes a file. By this rule alone it was 3, and the mount's rule for ended writers mended two |
| Faulty ones that lose output, and name no process | 4 | 0 |
| Sound ones that wait 10 s | 0 | 3, whose server or watchdog holds a pipe |

**What was added to the rule, and why.** None of the losers was built.

| Choice | Instead of | Because |
| --- | --- | --- |
| An awaited process's descendants are awaited | Each by its own descriptors | `xargs` gives its children `/dev/null`. They would be killed under a parent that is being waited for |
| One that closes its input gets the others' time afresh | Once awaited, always awaited | A filter closes its files to exit, and must not then count as working. But a loop that rewrites a heartbeat file, if caught once with it open, would be awaited for 10 minutes |
| Idling is measured in clock ticks, and new processes | Nanoseconds | `tail -f` wakes once a second, and would hold its task for 10 minutes. Ticks alone would miss a slow loop, whose time is spread over four counters |
| A process that is blocked in a write is working | Idle, as before | In `render \| xz > out &` the render waits for `xz`. Killing it as idle would let `xz` finish half a file |
| "Working" means not seen idle for 2 s | Busy at the deadline | A monitor that happens to be awake would fail a task at random |
| A look that finds a process newly at rest is followed by another in 2 ms | Even pauses | A server that wakes every 20 ms would never be seen idle |
| An awaited process that crashes, or is told to end, fails the task | Nothing | 0.4.0 promised it, and it is a fact |
| The descriptors say who is writing | Asking the mount which files have unpublished changes | The keeper needs no call that can wait. The cost is loud: an idle leftover that has only inherited such a descriptor fails its task |

**A wrong guess.** Stop, signal, continue looked the same as the signal alone. But Linux gives a stopped process's signal to whichever thread wakes first, and Python runs handlers only on its main thread.
Services with a sleeping main thread never heard SIGTERM. So the keeper names the main thread. That takes a list of the processes, which missed a child that was being forked, so 5 of 900 kills at random moments waited out the grace period. The keeper now first waits until no process is running, and none of 5,000 did.

**The cost.** `sleepy | gzip > out &` failed, and now gives a short file with status 0 and a report. Until its sleep ends, that first stage is the same as a monitor that holds a `tee`'s pipe, which is far commoner. That was a wrong answer, and [now fails the task again](bugs/a-killed-stage-left-a-short-file.md) if `out` is declared.

## Input

**The problem.** `wick submit` walked its ancestors in `/proc` to learn whose pipe it had, with waits of 0.2 s and 10 s, and a test for wrappers. A pipe that came through a script or a function was still dropped, in silence if its first byte was late.

**The rule.** Nothing shows whether a pipe is the job's or a loop's, so the user says. A regular file at its start can be copied without moving its offset, so that needs no word.
Refusing every other pipe was the alternative to a warning. It would break each `while read` loop, and every submission under `ssh` or a build server, though their jobs read no input.
