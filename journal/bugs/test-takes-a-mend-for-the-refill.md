# A test took a mend for the start of the refill

**Found by** `Room.ALostDisksCopiesAreFetchedWhileAnotherRebuildsItsIndex`, which began to fail after changes that did not touch repair.

**Symptom.** Three seconds after the first restored bytes, the server still lacked files. It failed on 22 of 24 seeds.

**Cause.** The test breaks a disk just after a restart, when the scrub is usually reading it. The scrub reports what it cannot read, and those blobs are mended at once.
Mends count in `file_bytes_restored_total`, so the test's three seconds began before the disk had been given up. The refill came after the documented 15 s, and was complete within a second.

**Fix.** The test reads the counter once the disk has failed. Its seed, workload and limits are the same, and so is the server.

**Wrong guess.** That the refill had put the files on the slow disk. A trace of each restore showed that it had not begun.

**Test.** It passes on seeds 1 to 50. Without `Audit::fetch_meanwhile` it fails on all of seeds 1 to 12.
