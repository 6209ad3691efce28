# Slow ways in

**The problem.** [Turns for saves](crowded-saves.md) began at 16 channels, and were tuned at 20 to 100 MB/s. On three servers with 50 Mbit/s each way, 12 processors that offered four times that in saves of 6 MiB
seldom made such a crowd. Figures are from `bench/links/run.py --load saves --factor 4`, each from one run on a busy machine. A *useful* share counts three copies of each byte saved, until the last save ended.
It can pass 100%, since third copies now wait: 150% would be links that carried nothing but the first two copies, with no headers.

## What each step gained

Each row adds to the one above. The first had 15 s of load, the second 10 s and the next two 4 and 6 s.

| Step | Queue of 500 ms: useful; new leaders | Queue of 5 ms: useful; packets dropped |
| --- | --- | --- |
| Before | 48%; 81, and 15 saves unfinished after 90 s | 68%; 73% |
| A slow link gives turns to few senders, and to copies. Saves wait for them, and third copies yield | 54%; 0 | 73%; 16% |
| A receipt waits for its turn's bytes, and turns are as short as 6 KiB | 112%; 0 | 78%; 30% |
| A receipt says how much was lost, and an overflow resets the window | 107%; 0 (with 2% loss) | 121%; 2% |

In the simulator, by `tests/file/slow_ways_in_test.cc` on two seeds, with 2% loss. Bytes are all that any machine sent, for each byte of the files. Saves need 3.3, and copies 1.1, beside the idle cluster's own.

| Case | Bytes: before; after | New leaders: before; after |
| --- | --- | --- |
| One save of 36 MiB, at 50 Mbit/s | 4.5 to 4.8; 3.4 | 9 and 19; 0 |
| Eight of 4 MiB, at 20 Mbit/s | 7.7 to 9.1; 3.6 to 3.8 | 33 and 50; 0 |
| The same, with a queue of 48 KB | 9.1 to 11.6; 3.8 to 4.1 | 0 and 10; 0 |
| A blank server catches up, at 10 Mbit/s | 1.9 to 2.0; 1.3 | |
| Twelve third copies are owed, at 5 Mbit/s | 2.7; 1.4 | |

## Options

| Question | Chosen | Not chosen |
| --- | --- | --- |
| How does a server learn that its link is slow? | From the clock and the number in each packet, within 20 ms | From round trips: the first comes only once the megabyte has drained |
| Where is the line? | 17 MB/s | 50 MB/s: a lone sender on such a link, 20 ms away, fell from over 34 to 12 MB/s |
| Is a link slow until it has proved fast? | No | Every first save on a fast link would pay round trips |
| How are copies bounded? | Their replies take turns in the server's one window | A window for each courier: each would take the others' queue for distance. Not built |
| Who decides against a relay? | The holder that would make it | The writer, when it is told to wait: one with a slow link of its own then sent 2.1 bytes for each, in place of 1.1 to 1.4 |
| Far senders | Keep their own windows, except in a crowd | Turns: alone at 80 ms they gave 0.46 to 0.51 of 20 Mbit/s, against 0.32, but near senders would share that window |
| Third copies | Start only while nobody waits, or once in 5 s | A small share of the turns: the kernel cannot tell them from repairs. Not built |

## What went wrong on the way

- **A receipt did not follow its turn.** The sender's own pace let six packets go first, so the server saw round trips of 25 µs or 15 ms, and the link was idle for a third of the time.
- **A turn of 20 KiB was the whole window,** so the link waited a round trip after each.
- **Unused turns passed for room.** Their receipts come at once, so the window doubled each millisecond, to over a megabyte. Leaders then changed as the saves ended. It is now bounded by what arrives.
- **Channels between servers kept an opening of 2 MiB after a turn,** so their turns bound nothing.
- **The first megabyte delays the first turn,** so all holders seemed late. Calling the hedges off took eight saves, on a short queue in the simulator, from 2.4 and 2.5 bytes received for each to 2.1.
- **A new leader asked again for a third copy,** and waited so long for memory that the first was erased meanwhile. The two requests now share one result.
- **2% loss was not why a large file cost half as much again.** On two cores shared with ten busy loops, a put of 48 MB sent 1.2 to 2.0 bytes for each with loss, and 1.2 to 1.9 without. On free cores it sent 1.1 to 1.2 either way.
  The servers received hardly more, so the writer had stopped relaying. By the code, it does so for 2 s once a relay has taken 400 ms.

## What is left

**The first megabyte.** A server that has never seen its link full lets two senders put one each in the queue. At 50 Mbit/s that delays a few lookups by up to 0.3 s. At 20 Mbit/s with a deep queue it can change leaders, once,
in the first seconds. A smaller opening would slow every lone save on a fast link.

**A starved writer still sends both copies.** On those two busy cores it sent 1.1 to 2.0 bytes for each after the change too. The relay's own deadline now follows progress, but the writer gives a silent holder only 400 ms.

**Tiles and saves together,** at 20 Mbit/s and four times the capacity, failed no job in three runs. Reads got 50 to 57% of the links, and saves 53 to 68%. With a queue of 1 s there were 29 new leaders, all in the first 5 s. With 5 ms there were
0 and 9, the latter on cores that were 98% busy.

**Tails.** A lookup's p99 was 43, 160 and 51 ms with queues of 5, 100 and 500 ms. Probes were quick again 0 to 10 s after the load, while its saves went on for 30 s.
