# Backups

**Problem.** The only backup was `wick export`: the whole tree again each night, with no users, authors or settings. Its links came back without their grants, so revoking a share no longer ended them.

## What the folder stores

| Option | Verdict |
| --- | --- |
| restic on a mounted snapshot | It reads every changed file whole, and knows no links, users or rights |
| A log of changes since the last backup | It needs a feed with no gaps, and a chain that one damaged link ends |
| Chunks cut by content | It would survive insertions, but every edited file must be read and hashed to find them |
| **The cluster's own chunks and nodes, by their hashes** | Chosen. The entry already has the root, so nothing unchanged is read, and the bytes are checked from end to end by one hash |

Listings are a hash tree too, so backups share unchanged subtrees, and a check passes over them. A page ends after a name with a certain hash, about one in 16. With one piece for each directory, a change to 1% of small files
would have written nearly all the listings again, which is another 2.5% at 4 KiB a file.

## The index

The first design kept an index in RocksDB, of files and not chunks, and trusted that a file's root implies its chunks. That needs packs to land in order, and a lost pack then spoils every later backup unseen.
A stored index can also be stale, or lie on a read-only disk.

**Chosen.** It is made from the packs' tables at each start, in a table that spills to a temporary file. Nodes and listings have packs of their own, so looking at every chunk's hash reads 0.01% of the folder.
The price is 36 bytes read for each piece at each start: 13 GB for 90 TB. That size has not been tried.

## Smaller choices

| Question | Choice | Why not the other |
| --- | --- | --- |
| A killed `create` | It takes a new instant | Keeping the cut needs a named snapshot of `/`, which a run that never comes back would leave for ever. The bytes count either way |
| A killed `restore` | It lists what is there | A journal can disagree with the cluster. The price is a walk that chooses each file's first name by a hash |
| A pack's table | At its start | At the end, a copy that is cut by one byte loses the whole pack |
| Reading a backup through before a restore | Always, but for `--salvage` and a second run | It reads twice. But a refusal halfway would leave a cluster that is neither new nor whole |
| No new server code | One service, of four calls | Lookups hide anchors and authors, and cannot enter a revoked home |
| A show's members | Their records are written directly | `wick show grant` goes by a path, and would give a member whichever folder has that path now |
| A setting that is refused | It is named, and the restore goes on | At first it stopped the restore. One scheduled folder with a real `.snapshots` then kept a whole studio from coming back |
| `--only` onto a path that is in use | Refused | A merge would guess which side is right |
| A file revoked since the backup, with `--only` | It comes back revoked | Nothing says whether this name was the revoker's or a guest's |
| A name revoked between the cut and its listing | Revoked, unless the live name has the same file and works | Revocations are not frozen. Without the exception, the owner's own name would die in the backup |
