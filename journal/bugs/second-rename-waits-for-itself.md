# A rename that follows a killed one waits for itself

**Found by** random calls in a job, whose processes were killed while the servers were paused. One run in 40 never settled.

**Cause.** Linux keeps a folder's renames apart by a lock, but a killed process is answered early, and its rename goes on without that. A second `mv a b` then waited for the turn of the file at `a`.
By the time that it had it, the file was at `b`, so it waited for the same turn again. That file could never be written or removed after that. `mv b a` instead moved the inode of the file that had been replaced,
and the mount showed its bytes. Two paths to one folder give the same overlap with no kill.

**Fix.** A rename or removal takes the turns at all its names in one order, and starts again if a file has come to one meanwhile. Only then does it look at what is there.
