# A thief keeps the folders below a renewed root

**Found by** the project's own list of known issues.

**Symptom.** With another login, and a capability or link that they have made meanwhile, they can read and change all later work in such a folder.

**Cause.** Only the root is revoked.

**What was tried.** [The patch](../renewing-logins-whole-tree.patch) revokes each directory from the top down, and mends the homes and the tree's own links. It took 5 s for 3,000
directories on a busy machine, and shut the thief out of them.

**Why it was undone.** Its independent check found that other logins then lost unfinished files and tasks anywhere in the tree, and a mapped file in silence, since
[mounts do not wholly follow a revocation](revocation-ends-others-open-files.md). The user's own links came back dead from the history. And a folder that the thief had removed was theirs
again once it was restored, as no step can revoke a removed directory. Those three must come first.

**Test.** `test_what_a_thief_has_noted_below_the_root_ends`, in `tests/system/test_renewed_logins.py`, is expected to fail.
