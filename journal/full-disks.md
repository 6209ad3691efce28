# A store on a full or failing disk

**The problem** showed three ways, all in RocksDB 7.8's recovery from its own error state.

- In a 25-minute run of `tests/promises` with ten full-disk faults, two of the two servers that were never restarted
  ended with a store that refused writes although the disk had room. One could no longer compact, and held 6,316
  volumes, 2.4 GB and 295 descriptors. The other's replicas stopped applying. Shorter runs had hidden this, because
  they soon restart every server.
- One failed `fdatasync` left a store read-only for good.
- A test written for that showed worse: after one `ENOSPC`, `Flush` returned success without waiting from then on.
  In 58 of 60 cases the store, closed and opened again, lacked the last one or two batches that it had "flushed".

| Tried | Result |
| --- | --- |
| Lower the error's severity in a listener, and call `Resume` | Lost batches in nearly every case. The first guess was that resuming loses them; it was the `Flush` above |
| The same, and wait until no write buffer is unflushed | No loss, but `Resume` hung in 8 runs, whenever a compaction failed beside a flush |
| Report damage, and fetch the state from the others | Not built. One hiccup of a disk that servers share would set every copy aside |
| Never let RocksDB see the error | 240 of 240 cases pass |

**Chosen: the last.** Wick supplies RocksDB's files. A flush that meets a full disk waits inside its `write`, while
the store answers `no_space`, so that the server gives up its reserve. A compaction fails instead, because its half-made
output could be what fills the disk, and the error is dropped so that it starts again. A sync cannot be tried again,
so any other failure ends the process; the next start replays the log.
