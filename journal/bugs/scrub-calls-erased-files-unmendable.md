# A scrub called the remains of erased files unmendable

**Found by** the independent check of the operator's tools after release 0.3.0.

**Symptom.** For 35 s after an index was rebuilt, `wick server scrub` failed and files were short of copies, with nothing lost.

**Cause.** The replay brought back roots whose other chunks had been compacted away. One failed try at mending, for any reason,
made a blob unmendable.

**Fix.** The audit tells the repairer which of its failures any file needs. Only those count, from their second failure.

**Cost.** A scrub that does find a loss ends up to 10 s later.

**Test.** `ColdCopies.TheRemainsOfErasedFilesAreNotCalledUnmendable`.
