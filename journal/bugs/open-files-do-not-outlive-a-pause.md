# Open files do not outlive a cut or a pause

**Found by** the outside check of release 0.1.0.

**Symptom.** An open file with no name was reclaimed after a cut of 32 s, where 35 are promised. A large file that was
being written failed if its writer was paused for 5 minutes, as a laptop is when it sleeps.

**Cause.** The grace time left out the time until a node first speaks of a file. A server took any writer that was
silent for 5 minutes for dead, and erased the only copies of its chunks.

**Fix.** The grace time is derived from the promise in `safety_times.h`. A server cannot tell a sleeping writer from a
dead one, so it keeps an unfinished upload of 16 MiB or more for 3 days, while a tenth of its disk is free. A smaller
one fits in the smallest cache, from which its writer sends it again.

**Cost.** A large upload whose writer was killed keeps its space for 3 days, unless the disk is nine tenths full. A
writer that is away for longer still gets an error.

**Test.** `Space.AnOpenFileOutlivesACutOf35SecondsWheneverItBegins`,
`Space.ALargeDraftOutlivesALongPauseUnlessItsSpaceIsNeeded`.
