# `put` times out while it makes progress

**Found by** the outside check of release 0.1.0.

**Symptom.** At 4 Mbit/s, `put` of 20 MB failed after 65 s, with the link full throughout.

**Cause.** Each chunk's timeout began when it was handed to the kernel, where it waited behind the writer's other chunks.

**Fix.** `CallOptions::stretch_until`: while a request has yet to arrive, its deadline counts from the channel's last
delivery. Stores use it, up to the deadline of the whole operation if there is one. A smaller window would have slowed
fast links, and trying again would keep cutting off the oldest chunk, which is the one that is being sent. A writer that
waits for room now counts each copy of a chunk as progress, since the second may be far behind the first.

**Cost.** None.

**Test.** tests/file/slow_link_test.cc.
