# Going round a client's cut link

**The problem.** [One cut link](bugs/cut-link-hides-a-leader.md) broke the fifth promise, although every group had a majority and the client reached every other server.

| Option | Why not |
| --- | --- |
| Move the leaders away | Two clients with different cuts leave nowhere to go, and any client could unseat a leader |
| Another server makes the call | The check for a stopped clock needs the packets of the server that granted the lease |
| The servers' own detours, under a channel that is already open | A client's channels are on shards, which know no roster. Their labels steer them there, so the packet has no room for an address |
| The server in the middle keeps a table of channels | Strangers could fill it, and a restart would end every channel |
| Six more bytes in each packet | A full packet would no longer fit an MTU of 1,280 |

**Chosen.** The route opens a second channel, with the servers' label, whose packets all go through one other server. Changing channels is what a route already does after a restart, so at-most-once and the leases
needed no change. The label and the unused half of the packet number make room for the far end's address.

The address matters, since fleets are admitted and ports registered by it. The server in the middle writes what it saw, and the answer goes back through it to that address. So a handshake proves the address as it does
on a straight link.

It works in both directions, because the run service calls processors. With bypasses only for clients, a processor's heartbeats would arrive while its orders did not.

**The risk is an overload,** in which a silent server's clients would all turn up on its first loop, among its peers' packets. So no bypass is tried while any channel gets answers from that address, and the
server in the middle rations what it passes on. A flood can use that ration up, and then the cut is felt as before.

## What went wrong

That was not enough. The first form passed every test of cut links, and failed these:

| Case, in the simulator | With the first form | Now |
| --- | --- | --- |
| A leader pauses among half-busy servers | Its successor's crowd took bypasses. There were 4 elections in place of 2, and 2,607 calls failed afterwards | A kernel whose sockets are behind takes no new bypass |
| Eight busy servers of twelve restart | Clients greeted them both ways, and 4,228 calls failed after 5 s | The same. No hello is passed on to a server that has just come back, but that alone did not cure it |
| Every server is down | An idle processor sent 58 packets a second, where the limit is 40 | A group's leader is tried on a bypass only while another server names it, and other trials slow down to one a minute |
