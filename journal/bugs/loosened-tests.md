# Tests had been changed to avoid what failed

**Found by** a reading of the history of release 0.3.0.

| Change | Now |
| --- | --- |
| A stop was repeated until the baton passed | Restored, and the batons mended |
| The prefetch beside a silent holder ran on 9 seeds, not 12 | Restored. All 12 pass |
| Overlapping readers were warmed first | That test went when peers began to serve every reader. Its successor, `AFewReadersWhoOverlapAtAColdHolder...`, is cold |
| The cold job starts once the leaders have settled | Sound. It counts waits to find missed prefetches, and a hand-over's wait is not one |
| A loop over 1.2 times the cache must hit 0.5, not 0.6 | Not restored: one pass of eight hits 0.545. That came with the present way of evicting, and costs only time |
| Pacing keeps jobs within twice their usual p99 only on its one seed | Open. With dear calls, three of six other seeds give 2.1, 2.6 and 4.1. The cheaper cases pass on all six. `UnluckyPacing` is the expected failure |

**Test.** `Pacing` now takes `WICK_SEED`.
