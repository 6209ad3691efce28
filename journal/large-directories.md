# Large and busy directories, and many paths at once

## The problem

A directory was leased whole or name by name. A cold `ls -l` took 0.13 s for 8,000 names and 20 s for 8,400, because past
8,192 every `stat` was a round trip. The same happened at any size once two nodes wrote to the directory.

## What was chosen

- **Pages.** A cache knows a prefix of the directory, which grows with each listing or miss. The leader records only
  that the node has the directory, so its table does not grow with the pages.
- **Leases on entries.** In a busy directory the leader records one version for each node, and tells it only of changes to
  entries that are no newer. Frames that are written and renamed into place cause no notices.
- **Kept pages end by name.** A kept listing used to end with any change to its directory. Now only the page that spans
  the name ends.
- **A scan stops at the directory's count,** so it does not pass over the names that the store has erased.

These went in together, and each row below depends on one of them. The figures are single runs on a busy machine, with
1 ms of delay for `ls -l`.

| Case | Before | After | From |
| --- | --- | --- | --- |
| `ls -l`, 8,400 names | 20 s, in an earlier run | 0.3 s, the same as 8,000 | Pages |
| `ls -l`, 2,000 names with two writers | 5.34 s | 0.05 s | Leases on entries |
| Listing a directory from which 20,000 names were removed | 3.22 ms | 0.15 ms | The count |
| The same, with one new name after all those | 5.15 ms | 3.76 ms | Not mended: the scan passes the erased keys until the store compacts them |

## What was not built

These were rejected by reasoning, and not measured.

- A set of ranges for each cached directory, with a page from each name that misses. Lookups in random order leave half
  of each gap, so it needs more calls than filling from the start, and its pages differ between nodes.
- A lease on each listed name of a busy directory. The leader's table would grow with names times nodes.
- Object numbers as hints for fetching many paths. A server would have to answer for directories that the caller has not
  yet shown that it may read. Hints are capabilities instead, each enciphered under its parent's.
