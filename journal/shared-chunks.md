# A small edit stores about the edit

**The problem.** Each version was a blob of its own, so an edit read the whole file back and stored it again. With locks,
SQLite saves a version at each commit, and a log is now saved every second.

| Option | Verdict |
| --- | --- |
| One blob with a root for each version | Not built: audit and repair rest on one root for each blob, and only the first writer has its secret |
| All versions keep their chunks under the first one's id | Not built: whoever could read one version could read any chunk of the others whose hash he had once seen |
| Borrowing, with a record of it in the volumes | Not built: that record must be kept alive through compaction, and the lender that it names may be gone |
| Borrowing in the index alone, with lost lines found again by hash (kept) | No stored format changes |

Ten commits of one row each to a 16.4 MB SQLite file, on a mount, added 14 MB to the volumes of all the servers
together. Two copies of ten whole versions are 329 MB. The unit is the 256 KiB chunk, and each commit changes two or three.

Three things had to follow, or sharing would have been undone. Compaction counts a shared chunk once, and moves it
once. Nothing is borrowed from a volume that is being compacted. Repair borrows what it has just fetched for another version.

**What it costs.** Each version still has a line in the index for each chunk, and the scrub reads each version whole. If
a server crashes within 2 s of lending, it reads its whole index once before it can serve those versions.
