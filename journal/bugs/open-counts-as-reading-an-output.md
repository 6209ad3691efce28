# The later of two POV-Ray renders of a frame failed

**Found by** the independent check of [the fix for lock files](lock-file-does-not-guard-an-output.md).

**Symptom.** A frame was being rendered again when a mended scene was submitted. The second task failed with 125 after its whole render, and the
frame from the bad scene stayed.

**Cause.** Any open that could read counted as a read. POV-Ray tests for its output by opening and closing it.

**Fix.** Only a request for bytes counts. So that Linux makes one, an output's saved version is opened without its cached pages and without
passthrough. An empty one is opened for direct reads, since Linux would not ask for it otherwise.

An empty file that is opened for reading and writing still counts as read, because a descriptor for direct reads cannot be mapped shared.

**Cost.** Each open of an output's old version reads it through the mount again. A read-only descriptor of an empty one cannot be mapped shared.

**Test.** `test_only_an_open_that_reads_binds_an_output` in `tests/system/test_output_races.py`.

**Wrong guesses.** Letting a task pass if the output that it read has been removed would bring back entries that somebody has taken off a list.
