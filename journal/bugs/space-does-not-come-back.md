# No space comes back while any name group is down

**Found by** the outside check of release 0.1.0.

**Symptom.** A destroyed file's bytes stayed for 42 s after its holders had restarted, and for as long as an unrelated
group had no majority.

**Cause.** A holder erases a blob only when every group has said that it does not list it, and never will.

**Fix.** Releases and horizons are now stored, so a restart no longer holds erasing up. The rest is open.

**Why it is open.** An upload can be committed in any group, and any group may owe a file a reference, so absence cannot
be proved while one is silent. Tying receipts to one group would need a new format and synchronous links. The wait only
delays erasing.

**Cost.** Disk space, for the length of the outage.

**Test.** `Space.ErasingGoesOnWhileServersKeepRestarting` in `tests/file`, and
`Copies.SpaceComesBackWhileAnotherGroupIsDown`, which is expected to fail.
