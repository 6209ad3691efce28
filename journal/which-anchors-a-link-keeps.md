# Which anchors a link keeps

**The problem.** A link stores the anchors of the path that was taken, less its folder's realm. That errs both ways, and the README lists the cases. These cures were worked through on paper for 0.6.0, and none was built.

## It keeps too little

A guest links one folder of a share into another, of which they have a second share. The link stores no grant, so it still leads there once the first share has gone. They could have moved that folder there just as well, but the owner would see that.

| Option | Why it lost |
| --- | --- |
| Store the maker's grant in every link to a folder | The owner, and a whole show, lose such links when their maker leaves. What a guest saves is promised to stay |
| Store it, and apply it only to those who come by a narrower share | Anchors do not say which share is the narrower, so each lookup would climb. A narrowed member's jobs have the grant of all the members anyway |
| Refuse a link that leads out of its own folder | That is the usual use of a link, and it could be moved afterwards |

## It keeps too much

A link that is made through one's own link keeps that anchor, or one's login's. So it dies at a revocation or a renewal, and a chain of 64 has too many.

| Option | Why it lost |
| --- | --- |
| Drop a login whose root holds the folder | The user's guests have that anchor too, and would keep a share after the user's removal |
| The same, only if the caller is that user | `restrict` lets anybody name an account, so the anchor does not prove that the directory is their root, or with what rights |
| Drop a directory whose home is in the folder's realm | A home on the way may be revoked, narrowed or reserved, so the caller may have no other way there |

A sound cure must walk the real path with the caller's rights, in the commit that makes the link. A wrong drop is a leak that nobody sees, whereas a dead link fails loudly and `wick cap recover` mends it. So they stay.

## Two others that stay open

- **A removed link in a rollback.** A snapshot's copy learns of a removal only in its own folder. After a move, only a lasting record of each link that the administrator has removed would tell, and each rollback would ask every group for it. Removing a link revokes nothing, so the user gains no more than by noting its capability.
- **Names below a revoked folder of a sealed tree.** Linux keeps them for good, which is what makes such trees quick. To hide them, each lookup of the top would need a lease on every folder below it.
