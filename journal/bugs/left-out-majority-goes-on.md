# A majority that was left out of a recovery went on serving

**Found by** the independent check of the servers.

**Symptom.** Behind a partition it acknowledged changes that were then given up, although `wick recover` had reached it and said so.

**Cause.** Only the heirs' envelopes told of a new era.

**Fix.** The command first tells every other server that answered it. Each notes the heirs on its disk, and takes no part until one of them has judged its logs, or a later recovery names it. A server that nobody can reach still goes on.

The independent check of this fix found that [a group's only voter went on](left-out-lone-voter-goes-on.md), and that [going back](going-back-calls-groups-whole.md) to left-out servers called every group whole.

**Cost.** If the command is cut short between the two steps, nobody serves until it is given again. Servers of 0.3.0 are not told.

**Test.** `tests/system/test_left_out.py`.
