# Revoking through a narrower folder takes rights from the owner

**Found by** the independent check of recovery, upgrade and authority in release 0.3.0.

**Symptom.** A job or segment that was revoked by its path, through a folder's `rwo`, lost `d` for everybody.

**Cause.** Another service gives the revoker only the rights that were shown, and the client stored that in the name.

**Fix.** Such a revocation is refused unless the folder's capability has every right.

**Cost.** The holder of `rwo` must ask the owner.

**Test.** `Rights.RevokingThroughANarrowerDirectoryTakesNoRightFromTheName` in `tests/directory`.
