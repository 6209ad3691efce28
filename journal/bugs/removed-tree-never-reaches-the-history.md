# What a job removed at once never reached the history

**Found by** a check of `restore -r`, in 2 runs of 32.

**Symptom.** After a job ran `cp -r` and `rm -r`, `wick restore -r` brought the folder back empty. A file that a job
rewrote or renamed another over could not be restored either, and `restore` could give an older version instead.

**Cause.** A closed file waits in the open batch for up to 250 ms. Removing or replacing it there dropped it, as a
temporary file, and so did removing a new symlink or directory. Whether the history had it depended on the timer.

**Fix.** A queued file is committed before it is removed, emptied or replaced, and a new symlink or directory ends its
batch. Renaming a queued file, adding to it, and linking it before removing its first name lose no bytes, and still need
no commit.

**Cost.** A job waits for one commit whenever it removes or replaces a file that it has just closed, and its temporary
files take room until they leave the history, as a workstation's do. The builds in journal/figures-of-0.2.0.md were measured
before this.

**Test.** The two tests of restoring in tests/system/test_mount_behind.py. A test in test_mount_claimed_names.py
demanded that most versions be dropped, and now demands them all.
