# A test counted a reader's share in whole tiles

**Found by** the tests, when the protocol's number rose. `FullLink.ALinkThatStallsForHalfOfTheTimeIsUsedInTheOtherHalf` gave its least reader 0.47 of an even share, where it asks for 0.5.

**Cause.** The test, and not the kernel. The earlier kernel gave the very same figures once only its number was changed, which changes the keys and so the whole run.
Each of 300 readers gets 15 tiles in the measured time, and has 8 under way. That reader had made as many asks as the others, but had finished 7.

**Fix.** For the least share, each tile counts by the part of its time that was measured. That reader's crowd then has 0.79, and 20 seeds give 0.76 to 0.87. The bound is raised from 0.5 to 0.7.
A second reader found that stricter on steady unfairness, but looser on a late stall. So whole tiles keep a floor too, of 0.4 where it was 0.5.
The seed, the load, the times and every other figure are as they were.

**Left.** On 4 of 80 other runs that test's p99 of small calls is over its 70 ms, at 71 to 146 ms, with either number.
