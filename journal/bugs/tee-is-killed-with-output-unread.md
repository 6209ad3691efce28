# A job succeeded although its `tee` was killed with output unread

**Found by** the independent check of clients.

**Symptom.** A script that began with `exec > >(tee -a log)` exited with 0, and in a third of runs its output and log
lacked their end.

**Cause.** The keeper killed every other process the instant that the command exited.

**Fix.** It waits until every thread is blocked in a wait for time or for another process, on two looks between which
none has run. A thread that computes, uses files or writes to the job's output keeps the job going. They may work for 10
s, which does not count time spent waiting for the output's reader. A filter that needs longer, or that sleeps before it
writes, was still killed, until [filters were told apart](slow-filter-is-cut-with-status-0.md).

**Cost.** A job that leaves a busy process behind ends 10 s later, and one that leaves an idle one a few milliseconds
later.

**Test.** The tests of a filter and of other processes in tests/system/test_run_in_place.py.

**Wrong guesses.** Waiting for the end of the output would make every job with a background server wait out the limit.
Waiting for readers of closed pipes misses `sort`, which closes its input before it works.

The first fix let the time limit fail a command that had exited, took the reader of a named pipe for a worker, and never
ended for `yes &` with a slow reader. Now only a stall of over a second stops their time, and a cut is reported.
Under a node that is not root, a filter that has made itself undumpable shows no call, and counts as resting whenever it sleeps.
