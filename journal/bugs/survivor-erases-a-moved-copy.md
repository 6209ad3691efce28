# After `--give-up-on`, a survivor erased the last copy of a file

**Found by** the independent check of the core, which joined a server, let it take its share while another was down, and
then gave up on two.

**Symptom.** Between 4 and 13 of 144 old files could not be read, though their names, records and bytes were all on
survivors. Within a minute the new server erased the bytes.

**Cause.** The group went back to before the copy had moved, so its record named the two lost servers. Salvage looked
for holders only where a whole record was lost, and a server erases what no group lists for it.

**Fix.** Salvage asks each file's holders, and if neither shows the bytes, every other server. One that has them becomes
a holder before anybody may erase. A server that is down during salvage [is asked again](search-for-stray-copies-misses-or-sticks.md).

**Cost.** Salvage makes at least one call for each file of a group that has gone back, and no space is freed meanwhile.

**Test.** `test_a_copy_whose_move_was_forgotten_is_kept` in `test_salvage.py`.
