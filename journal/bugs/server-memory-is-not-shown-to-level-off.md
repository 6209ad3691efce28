# A server's memory is not shown to level off

**Found by** the outside check of release 0.1.0, in an hour's run.

**Symptom.** A server's resident memory rose by 4 to 8% between the thirds of an hour.

**Cause.** Not known. [The searches so far](../server-memory.md) could not tell filling caches from a leak.

**Fix.** Open. Telling them apart needs a run of several hours.

**Cost.** None.

**Test.** The rule `levels` of `tests/promises`, in a run of an hour or more. No short test can show it.
