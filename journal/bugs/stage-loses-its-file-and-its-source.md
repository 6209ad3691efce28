# A stage that ignored a signal lost both its file and its source

**Found by** the independent check of jobs.

**Symptom.** It finished its open file during the grace period, and removed the source. Both were only in the history.

**Cause.** [The file waited for the job's outcome](cut-pipeline-publishes-half-a-file.md), and the removal did not.

**Fix.** Before a stage removes or moves away another file that has bytes, its own files that wait are published. At first all stages' were, and an independent check showed that `sort` then published its reader's part as it cleared up.

**Option that lost.** The keeper could hold each cut pipe open, so that no stage sees an end. That would also cover stages that catch the signal, or open their file later. But a worker that saves its state at the end of its input would then be killed instead.

**Cost.** A stage whose input was cut, and which then removes an older file, publishes the part. So it would on a local disk.

**Open.** A file that the job has made does not count, since it may be a scratch or pid file.

**Test.** `test_so_is_a_file_whose_source_it_goes_on_to_remove` in `tests/system/test_filters.py`.
