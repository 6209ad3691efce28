# A job runs in another folder than the one it was typed in

**Found by** the outside check of release 0.1.0.

**Symptom.** After another machine renamed the shell's folder and made a new one at its name, `wick run -- rm *` emptied
the new one. In another login's mount, or one that had been unmounted lazily, the job ran at the same path or at the top
of the submitter's own name space.

**Cause.** The present folder was known only by the text of its path, and a folder that had no usable path counted as
outside any mount.

**Fix.** The folder is known by its mount and its inode number, which is its object's number. The submitter checks that
the path still names that object, and the sandbox checks again once it has entered, since a job may wait for days.
Anything else is refused. Following the folder to its new name was not tried: a directory does not know its own path.

**Cost.** One lookup for a job that is submitted inside a mount. A job whose folder has been removed and made again
cannot be retried, and must be submitted anew.

**Test.** tests/system/test_job_folders.py.
