# Two restores of one backup could give out the same capabilities

**Found by** working out the chance that two skips overlap.

**Symptom.** About once in 500, for each million objects that a group had made after the first restore, a lost object's capability opened a new object.

**Cause.** Each restore skips a random count of about 30 bits, and every object began with generation 0.

**Fix.** A new file, directory, job or account takes its first generation from those 30 bits. Numbers can still repeat, but their checks then differ, unless the
skips are equal: once in a billion, however many objects there are.

A skip that follows the clock would allow only 1,000 objects a second for 30 years. Wider numbers would break the clients of 0.3.0.

**Cost.** Linking a file that was made after a recovery takes one more call between servers. The files of jobs' logs keep generation 0, but are reached only
through their jobs.

**Test.** `TwoRestoresThatGiveOutOneNumberShareNoCapability`, in `tests/directory/after_recovery_test.cc`.
