# Proving the fence

**The problem.** The tests froze a processor, let its task be retried, woke it, and found the frame intact. But a woken
processor also hears within a round trip that its attempt was given up, and kills it. Nothing showed which of the two
had saved the frame, and one of these tests once failed under the sanitizers.

**What the tests do now.** `tests/run/fences_test.cc` keeps the login of a real attempt and makes eleven kinds of change
with it from outside, where no kill can reach: after a loss, a kill, a time limit and a failure; after a change of leader
and a power cut; and once every member's state has come by snapshot. Each must be answered `fenced`, and raise the
servers' counter. With real processes, `test_jobs.py` pauses a majority of the run group before it wakes the processor, so
that the job's own save, rename and mkdir go through its mount to the directory.

With the check taken out (`tests/planted/cluster/ignore-the-fence.patch`), the five tests of refusals in the simulator fail.

**Two holes, found by reading.**

- An attempt that exited by itself was not fenced, on the reasoning that its processor had seen every change through.
  But a change that times out is not seen through: the command gets an error and exits with 1, while the request may
  still be on its way, and could land on top of the retry's frame. Every failure of a command that ran is now fenced. That
  costs it one commit in each name group, side by side. A success is not.
- A change that committed just ahead of the fence could stay hidden behind a slow holder's lease for 400 ms, and so turn
  up there after the kill had been reported. Raising a fence now waits for such changes. Its test fails without that wait.
