# A killed process's close crashes its processor

**Found by** one run of the outside check in four, on a busy machine: a processor fell while all the servers moved, with nothing in its log. Linux's log had the address of the fault, in `Drafts::finish`.

**Cause.** Linux sends a file's release only after its close has been answered, so a close took its draft for granted. But a killed process is answered early. In a job the close then waited for all releases, its own among them, which saved the draft and dropped it.

**Fix.** After its waits, a close goes on only with the draft that it began with. A newer one may be private, so merely checking that there is one would have published half a file.
An append that waits for another version of its log had the same gap, by reading.
`test_mount_killed_closes.py` stages it, and crashed the processor at its first try.

## The same at a job's end

**Found by** random kills under UBSan, once in 17 rounds. A killed process's `unlink` of a held file was still under way when the job succeeded. The settlement gathered the held files, then waited for such changes, and then published one that had lost its name.

**Fix.** It waits first. Every request that may change something now counts from its start, where only names and attributes did, and only after their first waits.
