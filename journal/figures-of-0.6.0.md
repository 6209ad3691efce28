# What the deleted speed-ups cost

**The question.** 0.6.0 [deletes the library's reads](store-of-pages.md#why-it-was-deleted) and the names that Linux kept. That was counted in requests: 1,304 for a compile where there were 389, and one for each tile. What is it in time?

`852477c7` and `7c859479` took turns three times on one quiet machine of 32 cores, each with its own scripts. [The manual](../docs/performance.md) has every run.

    bench/studio/run.py untuned --seconds 10
    bench/frames/run.py --frames 96

| Medians of three | 0.5.0 | 0.6.0 |
| --- | --- | --- |
| A short job's overhead at p50, ms | 61 | 70 |
| At p99; the control's | 255; 142 | 215; 164 |
| A frame's overhead at p50, s | 3.1 | 3.5 |
| Its tiles, s | 2.2 | 2.7 |
| Core-seconds for each useful GB, in processors' nodes | 9.6 | 13.0 |
| The same in servers | 4.6 | 4.2 |
| Bytes that servers sent for each useful one; peers | 0.41; 0.30 | 0.37; 0.41 |

The machine's cores waited for the host's three times as long in two of 0.6.0's runs as in their partners, so differences under about 15% say little. The processors' core-seconds were higher in every pair.
The two versions also differ by mates and all the fixes, which were not measured apart.

**Nothing has been won back,** and no attempt was made. Full links and the lapsed leases came first, since those stop the main job, and this costs it a seventh.
What stands in the way is one trip through FUSE for each tile, and for each folder of each path outside a sealed tree.
