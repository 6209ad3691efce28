# Sleeping or spinning

Waking a core costs several times a whole round trip between two that are awake, but a thousand nodes share one
machine, so an idle one must sleep. Median µs for one 64-byte call at a time, in one run:

| Both ends | Wick | Bare UDP |
| --- | --- | --- |
| Sleep | 77.8 | 62.5 |
| Spin | 9.3 | 6.7 |
| Spin for 50 µs while three quarters of recent waits were short (chosen) | 9.3 | |

The chosen rule never spins on an idle node. When spins keep failing although sleeps are short, as when both ends
share a core, it tries again less and less often.

## The last microseconds

Each row is a run of its own, and the machine drifts, so the bare echo is beside it.

| Spinning on | Wick | Bare UDP | Difference |
| --- | --- | --- | --- |
| `epoll_wait`, with libsodium's AES | 14.2 | 10.0 | 4.2 |
| The last active socket itself, with vector AES | 10.1 | 7.0 | 3.1 |
| The same, taking one datagram to end a spin | 9.3 | 6.7 | 2.7 |

We guessed that the rest was the sender waking the receiver's epoll. Taking the socket out of epoll gave 13.1 µs
against 13.2, and we dropped the idea. That was noise. A bare ping-pong that switches between variants every 200 round
trips showed what each feature costs, on a quiet machine:

| Both ends | Round trip in µs |
| --- | --- |
| Connected sockets, `recv` | 8.47 |
| Not connected | 9.15 |
| And registered with epoll | 9.69 |
| And read with `recvmmsg`, with the sender's address | 10.49 |
| And with timestamps and burst sizes | 10.74 |

Wick's own code adds 1.8 µs to a round trip, timed from each receive to the next send. Its profile is flat, with nothing above 4%.

| Design | Busy Zen 5, 25 rounds | Zen 3, 7 rounds |
| --- | --- | --- |
| Bare UDP | 9.7 | 10.6 |
| As it was | 12.9 | 18.7 |
| A socket leaves epoll while the loop spins on it (chosen) | 11.8 | 16.1 |
| And a steady peer gets a connected socket (`waiting-connected-socket.patch`) | 11.3 | 16.6 |

The connected socket gained nothing on the machine that misses the target, and would have had to follow its peer.

A last try read with plain `recvfrom` once 64 small datagrams in a row had each ended a spin (`waiting-bare-reads.patch`).
Over nine rounds on Zen 3 it took 13.6 µs against 14.3, and bare UDP 9.9. That is still 1.38×. It must also switch the
joining of bursts off and on, and loses a burst that arrives just then, so it was left out.

## The cost of a timeout

A sleeping call took 78 µs against bare UDP's 56, and nearly all the extra processor time was the client's. Only the client
sleeps with a timeout, for its retry. We took the cost to be Linux cancelling that timer as the loop wakes, which on a virtual
machine means a trip to the host. The loop now sets a `timerfd` and leaves it set, and the same call took 60 µs.

## One system call for many replies

With one call in flight from each of 64 clients, 78% of the server's core is in `sendto`, and 11% is outside Linux. Sending
eight replies with one `sendmmsg` showed no gain on a busy machine, and was at first left out. On a quiet one it gave
123,000 calls a second against 108,000, where bare UDP had 138,000, so it is in.

## Opening a channel

Each end does three X25519 operations of 37 µs. OpenSSL's took 48 µs, and 1.6 ms the first time. Each end now makes its next
key pair while the other works, which took a call on a new channel from 512 to 475 µs, against 193 on an open one.
