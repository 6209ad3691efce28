# `wick logs` is empty after a processor dies

**Found by** the outside check of release 0.1.0.

**Symptom.** Nothing was left of what a lost task had printed.

**Cause.** A log stayed in its processor's memory until the attempt ended.

**Fix.** Processors send what has been printed to the run service every 1.4 s.

**Cost.** A few shared commits a second while tasks print. The last 2 s can still be lost.

**Test.** `Logs.KeepAllButTheLastTwoSecondsWhenTheProcessorDiesWithTheLeader`.
