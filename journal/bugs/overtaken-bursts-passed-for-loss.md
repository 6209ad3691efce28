# Bursts that were overtaken passed for a lossy link

**Found by** an outside test of [slow ways in](../slow-ways-in.md), as 5 to 10 new leaders on idle links of 1 Gbit/s, in 5 runs of 7. No call failed.

**How it showed.** Two servers handed all their groups to the third, which had passed on 11,000 of their packets.

**Cause.** A server measures its link to another by the gaps between short packets. A helper thread sends long bursts, and short packets overtake those. The bursts' late arrival made up for nothing, so the link seemed to lose
over a third, and was shunned for a minute. That mechanism is from reading the code; the detour was counted. Tracers and receipts had put many more short packets between the bursts.

**Fix.** A long packet that arrives late takes back a gap. Four runs at once then took no detour, where one of two had just before. It costs nothing.

**Test.** `LinkLosses.LeaveOutBurstsThatWereOnlyOvertaken`, which gave a loss of 0.88 without the fix.
