# A killed step left a short file, if that was undeclared or opened by its parent

**Found by** an outside test of [the earlier fix](a-killed-stage-left-a-short-file.md).

**Symptom.** `sleepy | gzip > out &` with nothing declared, and Python's `Popen(step, stdout=open("out", "w"), stderr=STDOUT)` on a declared output, each published half a file with status 0.

**Cause.** Only declared outputs counted as results, and only a holder that had itself opened one counted as its maker.

**Fix.**

- A child of the opener counts as an opener, unless the parent had the file as its own standard output or error. The mount sees that at the parent's closes, since `exec > out` closes the first descriptor after copying it.
  The closes of an exit show no descriptors, so two of those are taken for such a copy.
- In a task that declares nothing, every file but a log is a result. A killed stage that fed one fails the task, as `monitor > figures &` always has.
- Beside declared outputs, such a file may be a monitor's figures, and a failure would cost the finished outputs. So its stage is waited for until it wakes, and then gets another grace period. A step ends, and a monitor stays. One that sleeps through twelve more periods is killed as a monitor is.

An outside test of that fix found two kinds of sound task that it failed.

- `exec >> log 2>&1; monitor & exec render -o out`, with both declared. The monitor was a child of the process that closed `out`, and it held *an* output. Now it must hold the same one, by inode number. The mount cannot look at the child's descriptors itself, since the child may be in `execve`.
- `tail -f /tmp/log | grep x > errors &` beside declared outputs never woke, which at first failed the task. Now that wait is only for a stage that sleeps for a set time, and it neither fails the task nor counts against its time limit.

| Not chosen | Because |
| --- | --- |
| Count whoever has written to the file | Monitors print to the log that they have inherited |
| Fail if the stage has not woken during the grace period | A monitor may wake once a minute |
| Wait likewise for those that have inherited the command's output | A watchdog never wakes, and would hold its task for 10 minutes |
| Count any holder whose output no ended process had | A launcher may open the log for a script that starts a monitor |

**Cost.** A monitor that is never ended now fails its task in two more cases: if a launcher has handed it a declared output, and if its own pipeline writes a file other than a log in a task that declares nothing.
Beside declared outputs that pipeline holds the task for two grace periods and one of its own, or fourteen grace periods at most. An opener's close of a declared output costs a few reads of `/proc`.

**Still open.** A step that has inherited its script's own output, and one that keeps pausing as it feeds an undeclared file beside declared ones, make the very calls that a monitor makes.
A step is missed too if it is the launcher's grandchild, if its file gets the declared name only later, or if its pipe's reader was started first. Each has a test that is expected to fail.

**Tests.** In `tests/system/test_leftovers.py`: `test_so_does_a_step_whose_parent_opened_the_output_for_it`, `test_an_undeclared_file_is_not_saved_short_either` and `test_beside_declared_outputs_it_may_sleep_through_the_grace_period`.
For the sound tasks: `test_nor_if_its_parent_has_then_made_another_output` and `test_even_if_that_pipeline_never_wakes`.
