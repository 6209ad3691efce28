# Licensed programs

**The problem.** A licence names a machine, by its host name or a card's hardware address, or comes from a server over TCP. A sandbox has a random name, no card and no network.
The only way in was `--network`, which opens the whole site to every job that asks. And a counted limit counted tasks, where many licences count machines.

No real licence server was tried, only a mock. None of the losers below was built.

| To reach a server | Verdict |
| --- | --- |
| A `veth` pair, with address translation and a firewall | Needs root on the processor, and changes its network |
| Catching `connect` in the preloaded library | Misses static programs, as many licence tools are |
| A relay on the job's own loopback address, with the name pointed there | Misses a licence file that gives an address |
| **A relay at the server's own address** | Chosen. The keeper owns the job's network namespace, so it needs no privilege |

**A job must ask.** A job that can reach anything must not run ahead of its commits. If the setting alone opened the way, every job on the pool would pay that.

**The card** is a bridge with no ports. A `dummy` is the natural kind, but the test machine's Linux had none, and it needs netlink where a bridge needs one `ioctl`.

**A machine is a processor.** Two processors on one machine count twice, which is the safe side. Their address would not do, since several machines can share one.

**Tasks fill a processor that holds a unit** before they take another. Spread evenly, four tasks would hold four licences where one serves. A job that can use none of the holders stops later tasks from starting there,
since a processor's unit comes free only when all its tasks have ended.
