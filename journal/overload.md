# Overload

The window described here has since been replaced by [pacing](pacing.md).

The first design refused calls once a port's queue was 64 long and 50 ms old. It passed in the simulator, where
handlers sleep. A test with real processes saw no refusals at all: a handler that keeps the core busy never blocks,
so the loop emptied its queue before it read more, and the backlog sat in the socket. Almost every call ran after
its caller had given up.

Calls a second that were answered within 200 ms, from 700 clients offering three times the peak:

| Design | 10 µs of work (peak 47,000 to 57,000) | 50 µs (16,000) | 1 ms (950) |
| --- | --- | --- | --- |
| Refuse by the queue's age | 2,700 | 830 | 60 |
| Handlers give way every 0.5 ms; a refused client doubles its gap between calls | 21,000 | 7,300 to 11,100 | 790 to 840 |
| The gap grows by half from the client's own rate; retries allow for the server's queue | 25,800 | 7,300 | 430 |
| Refuse by what the queue would take to serve; no pings while a reply is not yet due | 13,800 to 23,700 | 14,400 | 880 |
| The gap grows by a quarter | 45,100 | 14,500 | 880 |

- A queue's age says nothing until it is too late: at three times the load, 150 ms of work has been let in by the
  time that the oldest request is 50 ms old.
- A call that waits in a queue draws a retry, a `working`, pings and an acknowledgement. That was five or six
  packets for each call served, each costing the server about 5 µs.
- With the larger steps, the counters showed the server taking only half of what it could. All 700 clients had been
  refused together and had slowed too far.

## It fired when it should not

That design judged a queue by one period of 25 ms, and let the newest held call go first. With 4,096 closed-loop
clients, whose whole queue was 10 ms of work, one stalled period looked like overload: lookups' p99 went from 48 to
316 ms, and some calls starved for two seconds. A backlog must now last six periods and is judged by the best of
them, and held calls go in order unless they are about to miss their deadline. That alone cut the three rates above
to 23,000, 6,400 and 610: the queue overshot, its calls expired, and the count began again. So a server that has
just refused stays wary for half a second, which gave 30,300, 11,100 and 800. That is still below the last row of
the table, and is the price of not refusing in a stall.

Releasing held calls eight at a time, so that they would share packets, was tried and dropped: groups were refused
whole, and in the simulator the refusals passed the test's limit.

## A window in place of the gap

All of those designs steered by refusals. A refusal costs a packet each way, which is nearly what a cheap call costs,
and a queue in the socket drew none at all. Resends made it worse: a copy of a queued call
was answered `working`, which refunded the client's retry budget and turned the reply into a chunk with an
acknowledgement.

Now every reply tells how long its call waited, socket included, and a channel that hears of 20 ms limits its calls in
flight. With one call from each of 700 clients the queue is 15 ms for 10 µs handlers and 45 ms for 50 µs, and in the
steady state nothing is refused. With 1 ms handlers it would be 700 ms, so refusals remain there, where they are cheap.

On a quiet machine, offered three times the peak just measured, one round each:

| Design | 10 µs | 50 µs | 1 ms | Packets for each call served |
| --- | --- | --- | --- | --- |
| The gap (commit `8eb15f4`) | 80% | 75% | 84% | 2.6, 4.3, 29.5 |
| The window (chosen) | 116% | 96% | 92% | 1.4, 2.3, 12.4 |

It passes 100% because calls that were held share packets, which those of the peak do not.

- At first the server still kept a backlog to 25 ms of work. That is less than one call from each client, so with 50 µs
  handlers it refused 8,000 calls a second for good and served 7,700 to 12,100. At 75 ms it served 14,100.
- New calls were first held after 20 ms of silence. A paused server still got 16 packets from each client in 140 ms, so
  they are now held after three rounds of resends.
- A deadline in each request was considered and not built. It would have changed the wire format, and with the window
  few requests reach a server to expire there.
- The socket's queue could have been drained into queues by class in user space. That still pays for every packet
  that it drops, just when the server has no time. A connected socket for each peer leaves the sorting to Linux.

## One hot server

At 300,000 calls a second in the studio, the server with the most popular files filled its core, and spent 44% of its time in `sendto`.
Holding calls back so that they share packets had taken the studio only from 188,000 to 207,000 a second, because each
channel carries few calls. Now, when a turn of the loop has ten packets ready, helper threads send them in parcels of
eight. One server then answered 205,000 calls a second from 240 clients, against 81,000 on one core.
[The other designs](hot-server.md) have an entry of their own.

## Hellos

The first budget hashed senders into 1,024 accounts. In the first test of a flood, one of 700 honest clients shared the
stranger's account and was shut out. Accounts are now exact, and exist only while in debt, so the total budget bounds
their number.
