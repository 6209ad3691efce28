# A slow server kept getting its group back

**The problem.** [At full size](where-the-time-goes.md#the-hard-cases), one server lost half its time to its host. It stalled its group's calls for about 2 s, was deposed, looked well for the second that was asked of it, and was handed the group again: three times in 20 s.

| Option | Verdict |
| --- | --- |
| Never hand back | Leaders would pile up on the servers that restart least |
| A long probation always | Every restart and upgrade would leave one server with two groups' load for that long |
| The slow server says that it is slow | It has no measure of that which a stop of the whole machine would not also trip |
| A probation that grows with recent losses | Chosen: 1, 4 and then 16 s |

Each member counts the losses that it sees, so it does not matter which one succeeds, and nothing is sent or stored. A member that is better linked, or the only one wanted, still takes over at once.

**The gain,** in the simulator: a preferred leader that stops for 2 s in every 10 met 12 of 12 stops as the leader, and now meets 3. One that stalls less often than every 16 s is still handed its group each time.
