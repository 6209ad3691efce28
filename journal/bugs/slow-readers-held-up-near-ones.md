# Slow or distant readers held up near ones

**Found by** an outside test of [the loose window](../slow-links.md), half an hour after that was written. It was never released.

**How it showed.** On idle links of 1 Gbit/s, a near reader's megabyte took up to 2.3 s, and 36 ms before, beside two readers whose own links gave 10 Mbit/s. One reader 120 ms away did the same, and got a quarter of its old speed.

**Cause.** With few channels, most receipts can come from one slow receiver, and the window took that receiver's queue for the machine's. A near reader then waited for the slow one's receipts. The empty link's round trip was also one figure for all
distances, and on a long path the window grew by only an eighth each round.

**Fix.** A sender that must wait sends a probe at once. Nothing overtakes in one queue, so a quick probe that has overtaken shows that the delay is elsewhere, and the window is loose again. Each round goes by its nearest receivers, and by their
own distance. A window that has just become tight doubles until it meets a queue. The slowest such read now takes 17 ms.

A first form left out the overtaking. A probe that met a queue which had just drained then loosened the window, three times a second.

The same test found new leaders when one to four `wick cat`s began on links of 30 to 50 Mbit/s, in 5 of 12 waves. The first channel's megabyte had not been counted, since it was alone. It now is, and 5 waves changed no leader.

**Cost.** Readers 120 ms away get 3.2 to 4.2 MB/s, for 4.3 to 5.3 with no window. One whose path grows from 10 to 50 ms gets 7.4 for 9.5.

**Test.** `FullLink.ReadersWhoseOwnLinksAreSlowHoldUpNoOther`, whose slowest read took 3.3 s without the fix. Distance and the lone megabyte have no test of their own.
