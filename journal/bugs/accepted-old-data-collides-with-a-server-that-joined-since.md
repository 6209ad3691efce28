# Accepted old data collides with a server that joined since

**Found by** the independent check of old disks.

**Symptom.** Three servers were copied, and a fourth joined. The three went back to the copies, all four got `accept-old-data`, and the
fourth started last. Between 12 and 34 of the 48 files that were saved in between then could not be read, in five runs of five. Groups
stayed without leaders through a restart, and once four files were gone. In one start of fifteen a server exited, for a reason not recorded.

**Cause.** [After an acceptance](old-disk-and-a-second-bad-one-lose-changes.md), recovery waits for every voter. But `count_answers`
takes the voters from the best log that it has heard, and no old log names the newcomer. The group goes on in the same lineage with the
next term, so it gives new entries the terms and indexes that other entries have on the newcomer's disk. Raft takes such entries to be
equal. The same should hold for any server that has been given a group since the copy, as happens with six or more.

**Fix.** An acceptance begins an [era](../../docs/internals/replicas.md#eras) for the whole cluster. Every server of the roster takes part,
or is given up, and the era names the very disks that did. Servers ignore the envelopes and rosters of any other era, and one whose data
took no part stops and says what to do. Within the era, a group that has gone back asks every server before it goes on, so it starts from
the latest log that can ever reach it.

At first a founder with no data, started ahead of the rest, began an era alone and kept them out, as the independent check of the fix found.
A blank server now waits for a roster.

**Why it is safe.** A collision needs a disk with entries that the group did not know of when it went on. A disk enters the era only blank,
or with a token that it saved at that very start, and each of those has answered. The clock only decides which side stops.

**Passed over.** A new lineage for each group. It cannot fence the roster, which spreads outside the groups and would bring back retirements
and name groups from the abandoned history. It also erases the newer data, and cannot order two acceptances of one copy.

**The exit.** It did not happen again, with or without the fix, so its reason is still not known. Members abort when a committed entry
is replaced, which the collision could do. The test used to overlook such an abort, and now fails on one.

**Cost.** An acceptance takes 1.5 s more, and waits for servers that hold no group. Afterwards a copy from before it no longer catches up by
itself, since it looks just like the abandoned data, and must be emptied. Envelopes then have 11 more bytes, and announcements 13 for each server.

**Test.** `Eras` in `tests/replica`, of which two are random, and `tests/system/test_accepting_old_data.py`.
