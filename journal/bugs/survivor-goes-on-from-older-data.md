# After `--give-up-on`, a survivor led a group that had moved to another survivor

**Found by** the independent check of the core, which joined a server while one was down and then gave up on the other
two.

**Symptom.** Two survivors led the same groups, each with a history of its own. Names that one had acknowledged were
missing from the other's listings, and after a restart the older history won.

**Cause.** A recovering member asked only the voters that its own log named. If most of those are given up, they can
have moved the group without it.

**Fix.** Such a member now asks every server of its roster, and waits if one has a later log. It also listens for 1.5 s,
so that a running server that it does not know can speak.

**Still open.** A survivor that was down while the other joined goes on if it is started first. Its disk and all that it hears are then
the same as if nobody had joined, and in that case it must go on. So no rule on the survivor can tell the two apart. When the newcomer starts,
it follows the older history, and can wait for the locate group's data until its `data/replica` is moved away. Two ways round were weighed,
and neither was built:

- Keeping a newcomer out of the groups until all have heard of it leaves the changes on the lost servers alone, and so saves nothing.
- Banning the next few ids would stop the newcomer with its data intact, but nothing can join that data to the other history. In a larger
  cluster it would also lose the groups of which the newcomer is the only survivor.

**Cost.** Giving up on most of a group takes 1.5 s longer, and waits for every other server that is not given up too.

**Test.** `test_a_survivor_waits_for_another_to_which_its_group_may_have_moved` in `test_giving_up.py`. The test after
it is expected to fail, for the open case.

**Wrong guesses.** The first test started the newer survivor first, and passed without the fix: the older one hears its
leader and follows.

**Ended** by [`wick recover`](../one-history.md). The operator names the survivors, so none need know of another, and the roster gains any that it lacks.
