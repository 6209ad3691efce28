# A founder accepts its old data alone, and keeps the others out

**Found by** the independent check of old disks.

**Symptom.** All three servers got `accept-old-data`, and the founder's data was from before the others joined. Started 1.5 s ahead of them, it
began an era alone, with no names. The others then stopped, and told the operator to wipe their folders, which held the only real data.

**Cause.** An acceptance waits for the servers of the roster, and that roster had only the founder.

**Fix.** The witness knows which servers this machine has ever heard of. If as many of those joined after the roster as it lists, the acceptance
waits for them, or for as many names in `--give-up-on`. Names are only counted, since an old roster cannot resolve them. Fewer newcomers are still
kept out unasked, as the manual has always said.

**What it cannot tell.** A founder whose whole machine went back has no such evidence. Start the server with the newest copy first.

**Cost.** Going on from such a copy takes `--give-up-on` for each server that is left out.

**Test.** `test_it_accepts_nothing_alone_unless_the_others_are_given_up` in `tests/system/test_old_disks.py`.
`test_nor_does_it_accept_that_alone` has the whole machine go back, and is expected to fail.

**Ended** by [`wick recover`](../one-history.md), which waits for exactly the servers that it names, whatever the founder knows.
