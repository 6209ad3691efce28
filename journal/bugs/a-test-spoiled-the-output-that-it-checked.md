# A test spoiled the output that it checked

**Found by** CI, in the sanitized build. `test_outages` checks that a task which ignores a failed read keeps its old output, and found no good copy of that output.

**Cause.** The test was wrong. To make its input unreadable, it made every volume bad from byte 4,096 on. A holder of the input writes the root of its hash tree in the first sector of the volume
for small writes, so the output's bytes came at 4,176 there. The output was lost when it had the same two holders as the input, its group had stopped carrying it, and it had no third copy yet.
A quick run stops the servers before the second of these, and a sanitized one may not.

With a pause of 0.3 to 1 s before the stop, 9 of 24 runs failed: just those in which every copy was at 4,176. Wick's answer was right.

**Fix.** The test spoils one sector of each copy of the input's first chunk, and nothing else. It does so before the servers start, since they could otherwise make a good third copy meanwhile.
It asserts the same as before. With the same pauses all 24 runs passed, 8 of them with every copy at 4,176.
