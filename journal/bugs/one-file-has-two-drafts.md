# A reader, or another machine's `touch`, lost bytes whose close had succeeded

**Found by** the independent check of the mount.

**Symptom.** Four writers and a viewer on one machine lost about 1% of their writes. A job could not read back a line
that it had appended. In a job, an open for writing beside readers could give `ETXTBSY`.

**Cause.** A writer that met a reader was sent back for a new inode while another went on with the old one. A change of
mode or time also made a second inode. Each inode got a draft.

**Fix.** The same bytes have one inode. It is not given up while a writer is on its way to it, and an open of an inode
that has been passed over is sent back too.

**Cost.** A reader that opens a file at the same moment as a writer sees that writer's draft.

**Test.** `tests/system/test_mount_one_draft.py` runs random concurrent writes against a local disk, on a workstation
and in a job.

**Wrong guesses.** Trying again with the version that a `touch` gave starved under a stream of them, so the servers now
compare the file instead.
