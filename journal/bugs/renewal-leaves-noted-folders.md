# A thief kept the folders below a renewed root

**Found by** the project's own list of known issues.

**Symptom.** With another login, and a capability or link that they had made meanwhile, they could read and change all later work in such a folder.

**Cause.** Only the root was revoked.

**Fix.** The renewal revokes each directory from the top down, before it lists it. Homes and the tree's own living links get the new capabilities.

**Left open.** Files and sealed trees. Their bytes never change, so a thief learns nothing new, but can still destroy or revoke them. Revoking a file would also end its sealed copies and its history, which cannot be mended.
The independent check of this fix found that a removed directory is not revoked either, and is the thief's again once it is restored. No step can revoke a removed directory yet.

**Cost.** Links from outside the root end, since nothing tells a colleague's from a thief's. A renewal lists the tree twice, and commits once for each directory. One that is killed can leave a link dead, which `wick fsck` lists.

**Test.** `test_what_a_thief_has_noted_below_the_root_ends` and the two after it, in `tests/system/test_renewed_logins.py`.
