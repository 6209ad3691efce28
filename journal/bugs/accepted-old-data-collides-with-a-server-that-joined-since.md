# Accepted old data collides with a server that joined since

**Found by** the independent check of old disks.

**Symptom.** Three servers were copied, and a fourth joined. The three went back to the copies, all four got `accept-old-data`, and the
fourth started last. Between 12 and 34 of the 48 files that were saved in between then could not be read, in five runs of five. Groups
stayed without leaders through a restart, and once four files were gone. In one start of fifteen a server exited, for a reason not recorded.

**Cause.** [After an acceptance](old-disk-and-a-second-bad-one-lose-changes.md), recovery waits for every voter. But `count_answers`
takes the voters from the best log that it has heard, and no old log names the newcomer. The group goes on in the same lineage with the
next term, so it gives new entries the terms and indexes that other entries have on the newcomer's disk. Raft takes such entries to be
equal. The same should hold for any server that has been given a group since the copy, as happens with six or more.

**Still open.** No change to the code was tried, because it would alter consensus and there was no time to have it checked. The manual's
steps now leave no newer data on any server if groups may have moved. That avoids the loss, but nothing enforces it.

**The design to try.** Waiting cannot help, since the old data cannot know whom to wait for. The two histories must be told apart.

- The first leader after an acceptance takes a new lineage, and a member that hears of it drops its copy, as it does already. The rank
  must beat any that the abandoned history reached, also after a second acceptance of the same copy, so adding one is not enough.
  Groups that exist only in the abandoned history must be dropped too, before their numbers are used again.
- Or that leader jumps far ahead in terms, so that no new entry matches an old one. That alone is too little: the newcomer has
  committed and applied the abandoned entries, so it must discard its store and take a snapshot.

**Cost.** Servers that joined since must be wiped and join again.

**Test.** `tests/system/test_accepting_old_data.py` follows the manual's steps. The case that keeps the newer data is
expected to fail.
