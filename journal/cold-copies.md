# What counts as a copy

**The problem.** Six ways to lose saved files had one cause. A server believed something that a cold start would not have found: a page whose
sync had failed, a descriptor of a removed file, or a line of an index that was unflushed or belonged to another copy of the disk.

**The rule.** Nothing is erased, acknowledged or called mended on the word of a cached page, an open descriptor or an unflushed index.

| Question | Option | Verdict |
| --- | --- | --- |
| How to read the device | `O_DIRECT` | Not tried. It needs aligned reads and a second descriptor, and tmpfs lacks it in Linux 6.1 |
| | Drop the pages first | Chosen. Linux drops only whole folios, so a range is widened to 2 MiB |
| A failed append to the log | Only drop the pages | Failed. ext4 then gave `EIO` for the range until it was cut off |
| | Cut it off, and at a start write again what only the cache has | Chosen. Dropping alone would set aside every log in which 0.3.0 had left a hole |
| An index that has been used with another copy of its disk | A token on the disk, renewed at each opening | Not built. It would not mend the indexes that exist |
| | Rebuild every index at the upgrade | Not built. It takes each disk out of use for as long as that lasts, and covers no later case |
| | Search the volumes before calling a file lost | Chosen. It costs nothing until something is missing, and the disk stays in use |
| Erasing while a part of a volume cannot be read | Guard each place that erases lines | Not built. There are four |
| | Stop compaction | Chosen. Only that destroys bytes, and the search finds erased lines again |
| Damage in a shared chunk | Read each chunk that is lent | Not built. A small edit would read the whole file on two servers |
| | Mark the place, and report all that have it | Chosen |

The simulator's disks now keep a page cache apart from the device, so that syncs fail and bytes rot there as they do in Linux.
`ColdFaults` draws such faults at random; `WICK_SEEDS` runs more of it. On the code of 0.3.0, 3 of its first 16 seeds fail, with copies that are
lost or that a cold start must fetch again. It does not fail the log's syncs, and has not shown the endless giving way.
