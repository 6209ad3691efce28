# An open during a revocation gave `EACCES`, and a slow rename `ESTALE`

**Found by** the independent check of clients' records.

**Symptom.** Both calls should have gone through, or given `EIO`.

**Cause.** The open had looked up the old capability. The mount has Linux repeat a rename by answering `ESTALE`, which works
only once. A repeat that came after the timeout was taken for a new call, and sent back again. So was one whose record another
caller had used up, since all that are outside the mount's pid namespace show as thread 0.

**Fix.** Such an open is repeated. The repeat of a change is known by its thread and name, however late it is, and for thread 0
by its directory too. A late rename waits out any timeout that Linux has been given for its name meanwhile.

**Cost.** That wait, of at most a third of a second.

**Test.** `tests/system/test_mount_reading.py` for the open, and `tests/system/test_mount_repeats.py`.

**Wrong guesses.** The first fix left out the time spent in lookups. A repeat also waits in Linux, where the mount sees nothing.
