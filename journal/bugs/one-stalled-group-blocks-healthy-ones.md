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

**Test.** `tests/directory/stalls_test.cc`.
