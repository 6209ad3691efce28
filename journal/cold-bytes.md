# A cold job's bytes

**The problem.** Once a job's reads are foreseen, a cold processor asks for about 30 MB at once, as hundreds of small files and
parts of a few large ones, and should have them in about 25 ms. `wick bench cold` does the same from a new process. All figures
are at 2% loss and a 1 ms round trip, on a shared 32-core virtual machine (AMD, with AVX-512 and SHA instructions). Only those in
one table were taken together. The loads are a *mix* (500 small files and four of 5 MB; 30 MB), *small* (2,000 files; 18 MB),
*large* (one file of 34 MB) and a *stream* (1.26 GB).

## Hashing

SHA-256 was the largest cost: 24% of the reader's CPU on the large file, with another 13% in waking a thread for each chunk.

| Routine | ns a byte |
| --- | --- |
| OpenSSL, with the SHA instructions | 0.61 |
| Intel's IPsec library: two messages with those instructions | 0.42 |
| Eight with AVX2 | 0.68 |
| Sixteen with AVX-512 (kept) | 0.21 |

Sixteen lanes take as long whether or not they are full, and chunks arrive no faster than one core hashes them, so they would
never queue by themselves. They now wait for each other, but only while 4 MiB more is on its way, so the end of a fetch is not
delayed. A stream's batches are full and take 0.85 to 1.2 ms. BLAKE3 would have changed the stored format.

Four other changes went in with that one, so their shares are unknown. A prefetch queues what exceeds its window. A batch of
small files is hedged like any other read. A holder yields after each 256 KiB that it reads. The built-in faults send what is
left of a burst in one system call. Medians of seven, at a load average of 20 to 25:

| | Mix | Small | Large |
| --- | --- | --- | --- |
| Before: ms; CPU ns a byte | 52; 2.3 | 49; 2.3 | 43; 1.8 |
| After | 45; 2.4 | 35; 4.0 | 37; 1.5 |

The CPU got worse for small files. They were copied out of their batch's buffer on other threads, while more buffers were
waiting to be hashed, and page faults went from 6,200 to 11,400. They now stay in the buffer, which counts in full until the last
has gone, and one that is read again after a second is copied out. That left 5,600 faults.

## New pages

Page faults then took 27% of the loop's time in a real cold job. Filling 32 MB in pieces of a packet's size, in ns a byte:

| Memory in use already | New | New, with `MADV_POPULATE_WRITE` | New huge pages |
| --- | --- | --- | --- |
| 0.12 | 0.61 | 0.49 | 3.4 |

Huge pages were expected to be the cure. Presumably the guest has given its large free blocks back to the host, which must fault
them in too. A pool that is kept warm was not built, because 700 processors on one machine would each keep one.

Two attempts to keep fewer buffers alive changed nothing that mattered. A cold job that read the large file took 67 to 70, 65 to 66
and 62 to 66 ms with 16, 32 and 64 chunks in flight, and the narrowest saved only 1,000 of 6,500 faults.

## Couriers

What was left on the loop was flat: faults, the cipher, `recvmmsg` and acknowledgements, at 9 to 27% each. So it was spread over
cores. [Helper threads](bulk-cores.md) can read the socket but not open packets, whereas a whole kernel on another loop needs no
locks at all, and a read is harmless to repeat, so there is no at-most-once state to share. `--cores 1` turns them off.
Alternating, with real-time priority at a load average of 60:

| | Mix | Small | Large | Stream |
| --- | --- | --- | --- | --- |
| One loop: ms | 56 | 41 | 47 | 1,025 |
| Four couriers (kept) | 32 | 25 | 33 | 590 |
| CPU ns a byte, on the node's loop: one loop; couriers | 1.8; 0.7 | 2.3; 1.0 | 1.2; 0.4 | 0.8; 0.2 |
| And in all | 2.3; 3.6 | 2.9; 4.1 | 1.8; 2.3 | 1.2; 1.4 |

They cost CPU, in threads, handshakes and contended page faults, so they start only when more than 1 MiB is on its way. A real
job that reads the large file through Linux's cache went from 36 ms more than a warm one to 20, and the stream from 1,391 ms to 647,
though in those runs the servers had gained their shards too.

Before couriers, a timeline showed Linux's requests for pages trickling in, since the busy loop takes one in each turn. Fetching
ahead of those requests was built. With couriers it made no difference (65 to 70 ms at 0, 16 and 64 chunks ahead), and it was removed.

**What remains.** No side is under 1 ns a byte: a stream costs the reader 1.1 to 1.5 and its holders about 1.5, the built-in
faults included, and a first burst pays for new pages as well. Two holders send about 2.1 GB/s between them, which three
processors that stream one file must share.

## Misses

A job with no profile missed in a 33 MB compiler dozens of times, one after another. A miss takes about as long as ten chunks do,
so after misses numbering a tenth of a file's chunks the rest is fetched. That is the rule for renting skis, and at worst doubles
the cost. It was not timed by itself.
