# Giving way left all copies on one machine

**Found by** the independent check of the disks in release 0.3.0.

**Symptom.** With two servers on one machine, an idle cluster moved copies for ever, and kept leaving files on that machine alone.

**Cause.** A full server gave up any copy of three. The leader then moved one of the other two back.

**Fix.** A copy that is the only one off the others' machine is not surplus. A move that should part two copies is judged with the
file's size, so it cannot end on the same machine. Evening out uses only the room that third copies may, so it never makes those
give way. While a full server waits for copies to age, its audit commits no horizon that would pass no stamp.

**Cost.** A full server keeps such copies. Disks that are over 80% full are not evened out.

**Test.** `Room.GivingWayLeavesNoFileOnOneMachine`.
