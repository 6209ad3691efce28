# Another machine saw the old version after `munmap`

**Found by** comparing the manual's exceptions with the promises.

**Symptom.** A program mapped a file, closed it, changed it and unmapped it. A read on another machine then gave the old bytes.

**Cause.** The close had nothing to save, so no claim made other machines ask, and Linux does not wait for the release.

**Fix.** From 6.16 on, `munmap` waits for its pages. Before the mount answers the first page of a file that no writer has open, it saves a pending
version that lapses. An earlier Linux waits for nothing, and there the claim would have to be held for every unchanged mapping.

**Cost.** One more save for such a file.

**Test.** `test_nothing_overtakes_an_unmapping` in `tests/system/test_mount_hidden_ends.py`.
