# Where the time goes, on full links

**The question.** [One set of 88 machines](crowded-saves.md#on-separate-machines) carried the peak, and another ended no frame. On one machine Wick collapses when it fills a deep queue, until its own leases and votes are late.
Does it carry the peak at full size, every time? And if it collapses there, is that from delay in the servers' queues too? One machine cannot say, since the peak's bytes alone need over a hundred cores.
