# The dashboard asks only servers

**Problem.** A dashboard stays open all day, and several people may run one. An idle processor may send 4 packets a
second and already sends about 1, so a sampler that called every node would use up that room with a few watchers.

**Options.** Only the second was built.

- Call every node's monitor service, as `wick status` does under `wick up`. On a deployed cluster that cannot be done:
  the pool lists a processor's address but not its monitor's port, and nothing lists workstations.
- Call the servers, and take every processor's state and load from the run service. That is 39 calls in each sample at
  12 servers, whatever the size of the pool. The [figures](figures-of-the-first-release.md#the-cost-of-watching) show no cost to processors.

**What it gives up.** Calls between two processors, such as reads from a peer's cache, are in no plot. Latency is that
of the calls that servers make. A client's retransmission shows only if its first copy arrived too.

**The token** is random. One derived from the login would survive restarts, but an open page goes on sending it to
whoever next listens on that port, and it could never be changed. For a like reason it is no cookie: browsers send
those to every port of a host. So pictures are fetched with a header and drawn on a canvas, which PPM needs anyway.

**Wrong guess.** The plot of copies first called its second figure "mending". On a healthy cluster with no file short
of copies it showed 2 to 3 MiB/s: the same counter also counts copies that are moved. It now says "copied".
