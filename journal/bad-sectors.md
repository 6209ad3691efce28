# Bad sectors

**The problem.** Flipped bits were damage, but EIO was only ever waited out. Nothing had tested it: the simulator's disk
gives no such error. On a FUSE disk that does (`tests/system/failing_disk`), ten of the first thirteen tests failed. A bad
sector in a table, the manifest or the log kept a server stalled or from starting, and a compaction that met one ended it.

Two failures went the other way, and were worse. With a few calls in a hundred failing at random, a server set a good store
aside. And when every server rebuilt its index of files over unreadable blocks, the cluster did not become whole again once
the blocks could be read: the rebuild had passed over 4 MiB for each, and to compaction what is not indexed is garbage.

**Options.** Only the last was built.

| EIO is damage | Why not |
| --- | --- |
| At once | Shared storage that is away for a second would blank a majority |
| After some time | The same, with a longer outage |
| If the rest of the disk works meanwhile | Good evidence, but no guarantee |
| If the groups still have leaders after the server has gone silent | A whole cluster that restarts with one such server elects nobody until that one has given up its store |
| **If the rest of the disk works, and most other members say that their copies are sound** | |

A server stops calling itself sound before it asks. So among any that ask together the last counts none of the others, and
no clock is involved. The price is that two bad sectors on two of three servers wait for an operator.

The index of files needs no consent, since the volumes stay. They are what must not be compacted on the word of an index
that has a gap.

**What failed.** RocksDB's own verdicts cannot be taken as they are. The first fix looked for EIO in the text of its errors,
and the random test passed, and then failed on a later run. Opening one store about a thousand times on the failing disk showed
two errors that had lost their cause: "Direct I/O is not supported" after one failed `open`, and "file is too short (0 bytes)"
after one failed `stat`. Now any error is put down to a read that failed in the same call. Then 3,750 opens gave no false
damage, and a test fails each `open`, `stat` and `pread` of a start in turn.

**Scattered failures passed for a bad sector.** That random test, which fails 5% of reads and 2% of other calls, later set a sound store aside once. Nothing was lost, since the other servers had consented.
In 3,063 opens on such a disk, none gave false damage, but 95% failed, and 85% of the short tests of the disk passed. So eleven failed opens in a row, each beside a passed test, were likely enough.
Those failures were in many files, and the commonest single one was 7% of all. A bad sector stays where it is, so now only the same failure counts. A disk that has both a bad sector and scattered failures is waited for longer.
