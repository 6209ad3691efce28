# A server on several cores

## The problem

A server was one loop. On separate machines it was full at 40,000 to 70,000 packets a second while its other cores
idled, and a cold job's megabytes waited in the same socket, and were sealed on the same loop, as other jobs' lookups.

## The options

| Option | Verdict |
| --- | --- |
| A share of the groups on each loop, with a log and a store each | Not built. The studio has 12 name groups on 12 servers, so each leads one, and that one would still have a single loop. It needs a migration of the log and the store, and the catalogue, the locate service and the holdings call each other's groups directly. It is the only option that would spread the applying of changes |
| A share of the channels on each loop, and every handler on the first | Chosen. It helps one hot group as much as many, and nothing stored changes |
| A UDP port for each loop | Not built. Firewalls would need a range of ports, and a server would have several addresses in every map |
| Linux's own hash of the sender's address | Not built. It cannot tell a client's bytes from its lookups, nor a reply to the server from a call |

So a channel's id carries a label, and a small program on the sockets steers by it.

A window of requests for each shard was the first plan for keeping the first loop's queue short. It would have hidden
that queue from the shards' pacers, and made urgent calls wait for room behind background ones. Shards hand everything on at
once instead, and are told when each call was taken.

## Figures

`bench/cores/run.py`, with `--unpinned`, on a 32-core machine with a load average of 55 to 95. Rates mean little
there, so these are microseconds of processor time, summed over three servers. One run each.

| For each | Cores | First loops | Shards | Other threads |
| --- | --- | --- | --- | --- |
| Lookup in one directory, 48 clients with one call each | 1 | 14.5 | | 12.7 |
| | 8 | 7.7 | 20.1 | 0.1 |
| The same, 10 clients with 64 calls each (308,000 a second) | 8 | 2.9 | 2.6 | 0 |
| Change, 48 clients with 12 calls each | 1 | 67 | | 31 |
| | 8 | 56 | 21 | 27 |
| Megabyte saved or read | 1 | 1,406 | | 2,470 |
| | 8 | 669 | 1,176 | 1,321 |

In the second row the server was far from full, so most of the first loop's time went on waking for one or two calls. The third
shows its cost when calls come in batches, as they do from any number of clients once it is busy.

## What remains

- **Small calls** are bound by the handler on the first loop. Its profile is flat: parsing and copying protocol buffers,
  allocation, the cache of keys and two keyed hashes. [Shards now answer popular reads themselves](reply-cache.md).
- **Changes** gain little, because every member applies every change on its first loop. 85% of that loop's time is
  Wick's own code, and no function has more than 5%. Only the first option above would spread it.
- **Bytes that one holder relays to the other** travel between the servers' first loops, as do repairs.
- **A lone call** crosses between threads twice. A cluster made by `wick up` has no network to hide that behind, so its
  servers have shards only for bytes unless `server_cores` asks for more.
