# A task succeeded with a short output, after Wick had killed its maker

**Found** in two ways. 0.5.0's own journal had `sleepy | gzip > out &`, which saved half a file with status 0. An outside test of jobs had a filter that closed its input, and opened a declared log to append. It was killed as it paused, and the log lacked its lines.

**Cause.** An idle leftover was killed at once unless its own descriptor 0 was a pipe, or it was itself writing a file other than a log. The next stage took that death for the end of its input.

**The first fix was wrong both ways,** as an outside test of it showed. It awaited every holder of a declared output, and failed the task for any pipe that led to a file, unless some leftover had that pipe as its standard error.
So a monitor beside `exec >> out 2>&1` held its task for 10 minutes and failed it, and one beside `exec > >(tee log)` failed it too. We had even changed the test of that promise to fit, and it is back as it was.
And half an output was still published if it was renamed into place, or came through a socket that was not descriptor 0.

**Fix.** Who is awaited is as in 0.5.0. Any other that may add to a result gets the whole grace period, so most sleepers simply finish. One that is then killed fails the task only if it was making a declared output:

- It had opened that itself. The mount knows who did, so `step >> out &` differs from `exec >> out; monitor &`.
- It was a stage whose pipes or sockets lead there. The pipe of `exec > >(tee out)` makes no stage, and is known by its reader's being older than its writers.
- It was a stage, and an output was opened, written or replaced after its death.

| Not chosen | Because |
| --- | --- |
| Await such a stage as its reader is awaited | A monitor's loop starts processes, so it would hold its task for 10 minutes before it failed |
| Kill every pipeline whole | `exec > >(sort)` beside a monitor would lose all its output |
| Fail for undeclared files too, [as is now done](a-handed-or-undeclared-file-was-left-short.md) if nothing is declared | `monitor \| cut > figures &` follows 0.5.0's manual, and would lose the task's finished outputs |
| Take for a monitor whatever wakes now and then | A watchdog never wakes, and a step that waits for a licence does |
| Read the command's descriptors as it exits | That takes `ptrace`, which would keep debuggers out, or a seccomp notice for every exit in every job |

**Cost.** A monitor that is never ended holds its task for the grace period if it has inherited a declared log, or feeds a file through a pipeline of its own. That does not count against the time limit.
Where it cannot be told from a step that is making a declared output, it fails the task: `monitor >> out &`, `monitor | cut > out &`, `exec 3>> out`, and `tee out` behind a named pipe. The census knows outputs by their last names, so a namesake counts too, except as a standard output or error.

**Still open.** These are killed and only named, and the task succeeds.

- A step that sleeps through the whole grace period and has inherited the command's own output, though that is declared. So has, to all appearances, a writer that was started after its pipe's reader, or whose parent opened the log and has gone.
- An idle leftover that holds nothing, though it may have meant to open a file later.

**Tests.** In `tests/system/test_leftovers.py`: `test_a_monitor_that_keeps_its_input_open_is_killed_first` and the next seven, and `test_so_does_an_idle_stage_whose_pipe_leads_to_a_declared_output` and the next three.
