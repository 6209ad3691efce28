# Scattered writes fill the disks

**Symptom.** 4,000 writes of 4 KiB in random places of a 128 MiB file took 1,572 MiB on the servers.

**Cause.** Each write took a whole chunk of the drafts' memory, which holds 128. So nearly every write pushed a chunk out, to be stored again.

**Fix.** Short writes inside a large draft are kept as they came, in memory of their own. A chunk takes its patches in once half of it has been
written, or that memory is full. The same writes now take 259 MiB at the close. Chunks that were stored and then replaced go soon after it.

**Test.** `tests/file/scattered_writes_test.cc`.
