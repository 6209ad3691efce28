# The test of a bad sector under a running server raced that server's start

**Found by** CI, on a very busy machine.

**Symptom.** `test_in_a_volume_of_a_running_server` waited in vain for the log's line about the mended file. With 20 or
24 copies of its steps at once, 13 of 44 did so.

**Cause.** The test was wrong. `wick up` returns while a server still reads its volumes. If that read met the sector,
the server said so, got the chunk again and compacted the volume, which logs no such line. In each of the ten cases that
were examined, every file could then be read without another server.

**Fix.** The test waits until the cluster is healthy before it spoils the sector. It also picks a chunk that is needed,
since a slow upload leaves a third copy, which may be erased and not mended. Its checks and limits are unchanged.

**Cost.** None.

**Test.** That test. `test_in_volumes_and_their_index` covers a sector that is met at the start.

**Wrong guesses.** The sector was first thought to lie in garbage, or the scrub to rest too long.
