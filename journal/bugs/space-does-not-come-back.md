# No space comes back while any name group is down

**Found by** the outside check of release 0.1.0.

**Symptom.** A destroyed file's bytes stayed for 42 s after its holders had restarted, and for as long as an unrelated
group had no majority.

**Cause.** A holder erases a blob only when every group has said that it does not list it, and never will.

**Fix.** Releases and horizons are now stored, so a restart no longer holds erasing up. The rest is open.

**Why it is open.** An upload can be committed in any group, and any group may owe a file a reference, so absence cannot
be proved while one is silent. Tying receipts to one group would need a new format and synchronous links. The wait only
delays erasing.

**Tried.** With silent groups passed over, the waiting `mkdir` went through. But a file whose last link had been made there was reclaimed, and a path's version fell.
`tests/directory/silent_group_test.cc` now holds both cases. The other groups see exactly what they would if that link or version had never been made, so any
fix must tell them before each such change is acknowledged. These ways were weighed, and not built:

| Option | Why not |
| --- | --- |
| Holders remember each group's last listing | It frees only what is destroyed by hand. A name that expires still needs every group's debts |
| A file's leader remembers which groups have verified its capability | Losing three servers also replaces many leaders. Storing it costs every link a second commit |
| Collect the floor of a vacated name soon after the rename | It costs a commit for each folder that is renamed, and does not help `mv a b; mkdir a` within the outage |
| Each group leases a ceiling for its versions from another | Every group would then depend on that one |

A group that has long been silent is also the likeliest to be recovered from older data, and may then name files that have no reference left. So no record of recent links would make erasing safe.
[Repairs](repairs-wait-for-every-group-and-disk.md) used to wait too, and no longer do.

**Cost.** Disk space, for the length of the outage.

**Test.** `Space.ErasingGoesOnWhileServersKeepRestarting` in `tests/file`, and
`Copies.SpaceComesBackWhileAnotherGroupIsDown`, which is expected to fail.
