# A job was started twice, with no fault

**Found** by an outside test of 0.5.0's fast paths.

- A job whose threads renamed or made files side by side stood still for 3 s, and was started again. With a time limit of 2.5 s, a job of 50 ms failed.
- A job that had handled SIGUSR1, and was then started again behind a stalled node, died of that signal.

**Cause.** Linux kept an isolated job's names. To take them back, the mount told where each thread slept by the names of Linux's functions, and three of those had changed. After 3 s it gave up and ran the command again.
That second run was sent all earlier signals before it could have a handler.

**Fix.** [Kept names are deleted](../kept-names.md#why-it-was-deleted), and with them the second start.

**Cost.** An open makes a request for each folder of its path. A compile with its headers in the name space makes 1,304 requests, where it made about 390.

**Tests.** `test_threads_that_change_names_side_by_side_do_not_start_it_twice` and `test_a_signal_that_has_been_handled_does_not_come_again`, in `tests/system/test_job_names.py`.
