# A pipeline that a signal had cut published half a file

**Found by** a review of the fixes for signals to jobs.

**Symptom.** After SIGTERM, the last stage of `render | (trap '' TERM; cat > out)` replaced a good `out` with a part.

**Cause.** The first stage's death ended the pipe, and the last one closed its file in the ordinary way during the grace period.

**Fix.** Before such a signal is sent, the mount finds the processes whose input another can still write to. The job's outcome decides about the files that they have open.
Holding back every file would have lost checkpoints.

**Wrong guess.** At first that held back synced files too. An independent check showed that SQLite then lost a table, since the removal of its log went through.
Files that were opened after an ignored signal were held back too, until a loop of `gzip` left neither name. Those stay open, as do stages that also read a file.
So do those that catch the signal, since a worker that finished its item lost both names too.

**Cost.** The signal waits for one search of the job's descriptors.

**Test.** `test_a_stage_that_outlives_the_signal_publishes_no_half_file` in `tests/system/test_filters.py`.
