# Part of a refused append is published

An outside test appended records of 100,000 bytes through an outage. One got `EIO` when the buffer was full, but its first 16,384 bytes were published later, and the log took no more lines.

A draft applied a write a chunk at a time, and waited for room before each. It now waits for room and for the old bytes first, and applies up to 1 MiB without blocking, which is the most that Linux sends.
So the drafts' memory can be passed by that much for each writer.

A write that was killed while it waited for its turn was also applied afterwards, when later calls might have come first. It now does nothing. One that is killed while it waits for room has the turn, so nothing overtakes it.

The tests are `Draft.AWriteThatFindsNoRoomChangesNothing` and `GivenUpDrafts.AWriteThatIsKilledBeforeItsTurnDoesNothing`.
