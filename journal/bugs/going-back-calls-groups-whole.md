# Going back to left-out servers called every group whole

**Found by** the independent check of the fix for a left-out majority.

**Symptom.** A recovery from servers that an earlier one had left out said that nothing was missing, and paused no job. A job that the earlier heirs had run ran again.

**Cause.** The left-out servers are a majority of their own era, with sound disks.

**Fix.** All groups are doubted if any server that answers is of a later era than every heir. At first that was all, so silent heirs went unnoticed. Each server now also says
whether it knows of a later era than its own, which a left-out one has on its disk.

Servers that the earlier recovery could not reach know nothing of it, and 0.4.0 left that open. Now every recovery that leaves a silent server out doubts every group. That pauses the jobs after the plain loss of one disk too, but nothing tells the two apart.

**Cost.** A recovery that was cut short after it had told the left-out servers makes a later one from them pause jobs needlessly.

**Test.** `test_going_back_warns_although_the_heir_is_silent` in `tests/system/test_left_out.py`. So is `test_going_back_to_servers_that_were_never_told_warns`.
