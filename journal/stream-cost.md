# What a streamed byte costs

`bench/files/stream.py`, with offload and an MTU of 9,000, costs 4 to 5 core-seconds for each GB at both ends, against a target of 2. On a saturated 32-core virtual machine, a new processor's 3.5 were these:

| Part | Core-seconds for each GB |
| --- | --- |
| Faults of the cache's new pages | 0.75 |
| SHA-256 | 0.6 |
| Copying into Linux's pages | 0.4 |
| The socket, with serving peers | 0.4 |
| The cipher, copies, wakings and the rest | 1.35 |

Three things were tried, and none was kept.

| Attempt | Result |
| --- | --- |
| The lead moves in strides of 16 chunks, so that they come together and are hashed side by side | No change. They still come too far apart |
| A chunk that is 12 MiB ahead of its reader waits up to 10 ms for others (`stream-cost-gathered-hashes.patch`) | Hashing fell from 0.65 to 0.45. The total was 4.1 to 5.7 against 4.2 to 6.3, in six rounds each, so the gain is lost in the noise |
| `MADV_POPULATE_WRITE` for each large message | New pages fell from 0.7 to 0.6, and a warm processor would pay a system call for nothing |

So no one part is large enough. Reaching 2 would take a cheaper hash in the stored format, and a stream that bypasses the node's cache, which would leave nothing for its peers.
