# A late leader was buried

[A run of twice the peak](../where-the-time-goes-on-full-links.md) on 88 machines found it, with no fault. Tiles fell from 8 GB/s to 0.8 for 45 s. Packets waited 1 to 2 s on their way into two leaders, and 10 ms at the other ten servers.
Those two took in only 20 MB/s, but 35,000 to 56,000 small packets a second.

Three things made a leader that was late get more calls.

| Cause | Fix | Test |
| --- | --- | --- |
| A check whose verdict was cached, but whose lease had lapsed, asked for the verdict again. That is a call for each file and each mate's pass, and one for each tile once the round trip exceeds a lease. A mate checks both for every tile that it gives | Such checks wait for the one renewal, as lookups do | `Afterwards.ChecksShareTheRenewalOfALapsedLease`: 102 calls before |
| Giving a tile to a peer, guessing at one and reading a stream each counted as a use of all 14 groups' leases. So every server got about 3,500 renewals a second that nobody needed | They use only the leases that they check | `TilesFromPeers.RenewNoLeasesThatTheyDoNotNeed` |
| A request was repeated after about 200 ms however long the queue, unless the server asked for gaps. It asks for none when the queue is in front of its socket. One leader got 1.7 million copies beside 2.7 million requests | Once a server's answers have been 100 ms late for half a second, a request waits twice their delay, up to 1 s | `ServerNews.ALastingQueueBeforeAServerIsNotFedWithRepeats`: 157 copies of 100 calls before, and none now |

A check may now wait two round trips in place of one, if the renewal under way is older than a lease. Behind such a lasting queue, a lost request costs up to 1 s. A job's first use of an idle group pays a round trip that the
needless renewals sometimes saved.

With the first fix alone, the same machines carried that load with no such fall. **It is not the whole cure:** on others, a leader that its host starved was still buried, by the renewals and their repeats. Only full size has shown that, so it has no test.

Our first test of the checks passed without the fix. It checked one file, and checks of the same file already shared a call while the leader was prompt.
With 50 ms in place of 100, jobs beside a paced crowd became 4% slower than `Pacing.JobsTakeAtMostTwiceAsLongAndTheCrowdGetsTheRest` allows.
