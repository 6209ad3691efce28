# A paused writer lost a file of under 16 MiB

**Found by** comparing the manual's exceptions with the promises.

**Symptom.** After a pause of five minutes its `close` failed, if the node's cache had dropped the chunks.

**Cause.** Servers keep a small upload only briefly, since its writer can send it again. But the writer's only copy was in a cache.

**Fix.** An upload keeps its own references to the chunks that it has sent. Once a node's come to half its cache or 64 MiB, an upload says that it is
large instead, and the servers keep it for three days.

**Cost.** Up to that much more memory, though the cache mostly has the same buffers.

**Test.** `Space.ASmallDraftThatHasLeftTheCacheOutlivesALongPause` in `tests/file`.
