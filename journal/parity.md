# Parity after a lone message

**The problem.** A short job makes several transfers of 10 to 300 KB, one after another: a profile, the names, its inputs, its
output, and the workstation's read of that. At 2% loss, a message of 50 packets loses one two times in three. A trace of a
save of 172 KB showed its last packet leaving at 0.3 ms, and the holder having it whole only after 2.9 ms.

[Parity was rejected once](first-megabyte.md), because one packet in 16 cannot protect a megabyte. That still holds. But a
smaller message can afford one in four: for 172 KB that is about 0.1 ms more of sending, against a round trip.

**The choice** was between the exclusive or of each stripe and a Reed-Solomon code. The second would need a fifth of the
extra packets and would nearly never fall short, but it needs one more library in every program that links the kernel. Only
the first was built.

Round trips for a call with a reply of that size, in the simulator, at 2% loss and 1 ms, over 1,000 calls on an idle channel:

| Reply | Without: p50 | p75 | p90 | p99 | With parity: p50 | p75 | p90 | p99 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 10 KB | 1.02 | 1.03 | 2.03 | 3.44 | 1.02 | 1.02 | 1.03 | 2.43 |
| 32 KB | 1.04 | 2.05 | 2.05 | 2.46 | 1.04 | 1.04 | 1.05 | 2.45 |
| 60 KB | 2.07 | 2.08 | 2.08 | 2.48 | 1.07 | 1.07 | 1.08 | 2.48 |
| 172 KB | 2.16 | 2.18 | 2.18 | 3.55 | 1.19 | 1.20 | 2.14 | 2.60 |
| 262 KB | 2.24 | 2.25 | 2.26 | 3.66 | 1.29 | 1.30 | 2.24 | 2.70 |
| 370 KB | 2.35 | 2.35 | 2.36 | 3.76 | 1.41 | 2.13 | 2.30 | 2.82 |

**When it is sent.** It costs a quarter more bytes, so it is left out on a path that loses nothing, on a flooded path, and
whenever more is waiting to be sent. A channel in occasional use sees too few packets to measure loss, so the measure is the
whole kernel's, and is of the packets that it receives.

## Three rows in place of one

Once frames read tiles of 4 to 64 KiB, most replies were lone messages, and a quarter more bytes became the rule. Three rows of a Reed-Solomon code need only
doubling in GF(256), so they need no library after all. ISA-L was the alternative.

| Replies of 64 KiB, one at a time, at 2% loss and MTU 1,500 | Packets of parity | Falls short, by arithmetic | Bytes on the wire for each useful one |
| --- | --- | --- | --- |
| One in four, in packets of 1,252 | 14 | 5% | 1.38 |
| Three in 48, in packets of 1,472 | 3 | 2% | 1.21 |

A client that has rebuilt a reply now cancels the call, so that the server does not send the lost chunks again.

The first version let the timer send a row of parity again, cut to the safe size. The pieces passed for rows, and a reply was rebuilt wrongly. The seeded test of
at-most-once found it. The timer now sends only chunks.

Making the three rows in three passes of 16 bytes took 0.28 core-seconds a GB, which was 3% of a processor's time among frames. One pass of 32 bytes takes 0.07.
