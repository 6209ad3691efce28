# One hot server

## The problem

The studio's calls choose among 1,024 files with a Zipf skew, so one server gets about a fifth of them. At five times the
peak, 222,600 of 300,000 calls a second were served, and that server's loop was full. Its profile was mostly Linux:
sending a reply and waking whoever gets it. The handler itself was a few percent.

## The designs

| Design | Verdict |
| --- | --- |
| Place leaders by load | Not built. Each server already leads one name group, so the hot group would only move |
| Followers answer reads under a lease | Not built. Every change would wait for their leases too, and every client would need a channel to each of five members, which is [what made failovers collapse](collapse.md) |
| Several loops in a server | Not built. The hot group would still be on one of them |
| [Other cores send the replies](overload.md) | Chosen. The rate became 299,000 to 299,800 a second, with that loop at 90% |
| Fewer packets when the server is behind | Chosen; see below |

## One call a packet

With five times the jobs as well, one run on a quiet machine needed 21 s for 8 s of load. A client narrows its window
while a server's queue is over 20 ms. One call from each of 1,000 clients is already that much, so every window stayed at
one, and each call paid for a packet of its own. We could not make a real server do that at will, but the simulator could,
with 1,000 clients offering one group 50,000 calls a second:

| Calls served a second, when a lone call costs | 32 µs | 64 µs |
| --- | --- | --- |
| One call at a time | 29,800 | 14,900 |
| A window of at least four cheap calls | 50,000 | 21,000 |
| Up to eight held calls go together, whatever the window (chosen) | 50,000 | 48,000 |

The wider window also let four separate packets from each client into the queue, and so lengthened it for everyone.

Three real servers, each on one shared core and offered 200,000 a second, served 85,000 and 99,000 before, 103,000 with the
wider window, and 153,000 with the chosen design. Jobs in those runs took seconds in every case.

On the quiet machine, both loads together then took 12 s instead of 21, with nearly every core busy.
