# A revocation that was half lost cut a whole directory off for good

**Found by** the independent check of the core, which gave up on two servers of four after revocations.

**Symptom.** Some names answered "revoked", and all below them was out of reach, for the administrator too. It was
intact on the survivors, and `wick fsck` reported nothing. `wick user remove` could do the same to a user's home.

**Cause.** Revoking a path raises the generation in the object's group and in the entry's. If only one of the two goes
back in time, they disagree. Salvage compared only object numbers, so the dead entry counted as a name.

**Fix.** The administrator mends a dead name with `wick cap recover`, and `wick fsck` lists them. Salvage undoes no revocation: even
the name that it gives a nameless object is dead if that was ever revoked. See [custody.md](../custody.md).

**Test.** Two tests in `test_salvage_names.py`, through `lose_half_of_some_revocations`, one for each half, and the file's last.

**Wrong guesses.** The first fix linked whatever had no name of its generation into `/lost+found`, and took the extra links for harmless.
They gave objects which had been revoked by capability back to every holder of `/`. The second linked only what had last been revoked
through a name. A revocation through a name that had since been forgotten looked the same, and so did one made during the salvage.
