# A revocation that was half lost cut a whole directory off for good

**Found by** the independent check of the core, which gave up on two servers of four after revocations.

**Symptom.** Some names answered "revoked", and all below them was out of reach, for the administrator too. It was
intact on the survivors, and `wick fsck` reported nothing. `wick user remove` could do the same to a user's home.

**Cause.** Revoking a path raises the generation in the object's group and in the entry's. If only one of the two goes
back in time, they disagree. Salvage compared only object numbers, so the dead entry counted as a name.

**Fix.** Salvage also notes the highest generation among each object's entries. The object gets a link in `/lost+found`
if that is above its own, or if it is below and the record says that the latest revocation was of a path. The dead names
stay dead, since nothing shows who was meant to keep access.

**Cost.** Salvage reads the record of every named file, and records of files and directories have one more field. A
revocation during salvage can leave a needless link.

**Test.** Two tests in `test_salvage.py`, through `lose_half_of_some_revocations`, one for each half. They cut off 6 and
20 of 24 objects.

**Wrong guesses.** The first fix linked whatever had no name of its generation, and took the extra links for harmless.
The check of that fix showed that they gave objects which had been revoked by capability back to every holder of `/`.

**Still open.** A revocation through a name that has since been forgotten looks the same, and gets a link. The object's record says
only that some name got the new generation. It would have to say which, so that salvage could look for that very entry, and that changes stored
records and commands. Without it, dropping these links would cut trees off again. The last
test in that file is expected to fail for it.
