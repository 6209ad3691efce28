# A reader discards a job's output

**Found by** the outside check of release 0.1.0.

**Symptom.** A holder of only `r` could make `wick run` lose what lay beyond the log's 16 MiB.

**Cause.** `ReadOutput` with `whole` drops what lies before its offsets, and needed only `r`.

**Fix.** It needs `w` too.

**Cost.** None.

**Test.** `Control.AReaderCannotTakeOutputFromAnother`.
