# What a move costs 700 clients

## The problem

The simulator showed 700 clients following a restarted server within 1 s and with two queries each. A trial with real
sockets, 700 Python threads in one process, took up to 1.24 s, and we suspected the pauses between retries.

We wrote the test again with 700 processes (`tests/system/test_moves.py`). On the same code the last was served after
0.26 to 0.37 s, so most of that second had probably been Python's. But counting showed a worse fault. The counter that the
simulated test read left out the questions with which a session watches the map, and counted a question once however
many servers it went to.

| Requests by one client, from the loss or the return until it was served | Queries | For its watches |
| --- | --- | --- |
| One server restarts at a new address | 2 | 10 |
| Two of three return, under waiting lookups | up to 3 | up to 12 |

## Where they came from

1. A watch asked twice for each answer, the first time only to see that its server was alive. Every silence made both
   watches ask that again, and fetched the map as well.
2. A move changed the map twice: when the server announced itself, and when the roster stored that address.
3. A client whose map already said that the leader's address had been left still asked who led.
4. The question about a leader came back empty every 0.6 s, also while the returning servers were electing one.

## What was chosen

Liveness is left to the kernel, which pings anyway and now repeats its report while a silence lasts. A watch sleeps through
a roster that only stores known addresses. A vacated address is replaced from the map. A server that has just heard of a
return keeps the question about a leader open for up to 2 s. [The figures](figures-of-the-first-release.md#700-clients-follow-a-move)
are no query, and one renewal of each watch for each server that moved.

We did not build a question that stays open for a whole outage. The server that holds it may be the one that is cut off,
so the client would have to probe the servers that it cannot hear, and questions of clients that had gone would fill its
threads. A client therefore still polls while a group has no majority.

The servers' own count was at first twice the clients'. The 700 workstation nodes, started only for their addresses, each
had a session too.
