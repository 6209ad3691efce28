# Saving a large file

**The problem.** With 2% loss and no segmentation offload, a large save ran at 150 MB/s beside SeaweedFS's 172. In the
writer's profile `sendmsg` was 57% and SHA-256 12%. The writer sent every chunk twice, from one core.

**Relaying.** A plain chain would only move the limit to the first holder, so the two take turns: each gets every other
chunk and passes it on. MB/s for 1 GiB, alternating, on 12 cores of a shared virtual machine:

| | 2% loss | No loss |
| --- | --- | --- |
| To both holders | 223, 188 | 539, 413 |
| Relayed (kept) | 323, 266 | 609, 384 |

That is 43% more under loss, and halves what a workstation's link carries. Once a writer could send from
[several cores](bulk-cores.md) the result turned round: 263 MB/s relayed against 438 direct, and later 469 against 501,
because relaying is work for the holders' loops. Which wins depends on the writer's link, so a long upload times both and
keeps to the faster. `large-files-always-relayed.patch` is the fixed rule.

**A render's 1 MB.** Two more guesses, tried at the same time on three clusters of 12 servers, with 167 renders each,
twice. Medians, in milliseconds:

| | Until the job has ended | Reading its output |
| --- | --- | --- |
| Before | 38.9, 44.3 | 6.7, 7.9 |
| Sent from the first chunk, and relayed from the start (kept, for having one rule less) | 39.3, 42.9 | 7.2, 7.6 |
| Also a first window of 64 packets instead of 16 | 39.3, 42.6 | 7.0, 7.7 |

Neither helped. A trace of the read showed the root back after 1.8 ms, the first chunk after 4.1 and the last after 7.9,
and then 1 ms of hashing and copying. So the time goes in moving the bytes over new channels, and not in slow start.
That held only on loopback: see [the first megabyte](first-megabyte.md).
