# A task succeeded with a short output, after Wick had killed its maker

**Found** in two ways. 0.5.0's own journal had `sleepy | gzip > out &`, which saved half a file with status 0. An outside test of jobs had a filter that closed its input, and opened a declared log to append. It was killed as it paused, and the log lacked its lines.

**Cause.** An idle leftover was killed at once unless its own descriptor 0 was a pipe, or it was itself writing a file other than a log. The next stage took that death for the end of its input.

**Fix.** A declared output is never a mere log. The census follows pipes, so a process that feeds a file gets the whole grace period, and then fails the task along with its pipeline.
A last stage may open its file only afterwards, which no census would be sure to see. So the mount notes the time of the last such open, and one after the kill fails the task.

| Not chosen | Because |
| --- | --- |
| Await such a stage as its reader is awaited | A monitor's loop starts processes, so it would hold its task for 10 minutes before it failed |
| Kill every pipeline whole | `exec > >(sort)` beside a monitor would lose all its output |
| Excuse a writer that is younger than its reader, as a monitor is beside `tee` | So is the writer of a named pipe, and a step that was started after `exec > >(tee out)` |

**Cost.** `exec > >(tee out)` beside a monitor that is never ended now fails after the grace period, as `exec > out` does. With `2>&1` or `tee -a` it succeeds as before, unless `out` is declared.

**Still open.** An idle leftover that holds nothing is killed, and only named, though it may have meant to open a file later.

**Tests.** In `tests/system/test_leftovers.py`: `test_a_first_stage_that_sleeps_is_waited_for_if_the_last_writes_a_file` and the next, and `test_so_does_an_idle_stage_whose_pipe_leads_to_a_file` and the next two.
