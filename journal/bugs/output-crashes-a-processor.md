# Two things that a job did to its declared outputs crashed the processor

**Found by** the independent check of the mount.

**Symptom.** One process appended to an output while another renamed it away. Or `ln -sf` replaced an output, and the outputs were in
several name groups. Either ended the processor, with all its jobs.

**Cause.** A draft that leaves a declared name is published, which blocks, and was then dropped although a writer had opened it
meanwhile. A queued draft's commit ended in the same way. And a symlink was taken for an upload, which is all that can be staged.

**Fix.** One function drops saved drafts, and only if they have no writer. The symlink fails the task.

**Cost.** None.

**Test.** `tests/system/test_output_races.py`.
