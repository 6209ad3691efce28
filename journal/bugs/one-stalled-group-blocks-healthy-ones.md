# One stalled group made healthy ones refuse lookups and new files

**Found by** the independent check of the servers' core.

**Symptom.** With one name group cut off, one bare `create` in twelve failed. After thousands of `mkdir`s, renames
between healthy groups were acknowledged but never finished, so lookups timed out.

**Cause.** `create` chose any group and waited for it. Each `mkdir` that was offered to the stalled group left a
transaction that could not be settled, and those took all the places of the settler, which always began with the same
records.

**Fix.** `create` first asks a group that has not answered lately something harmless, and moves on if it is silent. New
directories avoid a silent group. Only one settlement at a time waits for it, and the settler goes round all the
records.

**Cost.** One more round trip for a bare file, unless its group has answered within a second. Making a directory where a
tree was renamed away still needs every group, since its versions must start above all of theirs.

**Still open.** That last wait. The old tree's versions rise for as long as it lives, in groups that its old parent does not know, and the
silent group may be serving the other side of a partition. So nothing that the other groups hold bounds them. The rename could ask every
group instead, but would then stall itself, and miss changes that were on their way.

**Test.** `tests/directory/stalls_test.cc`, where that case is expected to fail.
