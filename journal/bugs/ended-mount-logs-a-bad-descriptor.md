# Processors logged "fuse: writing device: Bad file descriptor"

**Found by** the independent check of jobs, in the nodes' logs.

**Symptom.** The line suggested that replies went to a descriptor that had been closed, and perhaps used again.

**Cause.** None did. Ending a connection puts a read-only `/dev/null` at the descriptor's number, which stays taken until the last thread has
let go of the session. libfuse reports each late reply that fails there.

**Fix.** Such a reply fails as one to an interrupted request does, of which libfuse says nothing.

**Cost.** None.

**Test.** None, since only a message has changed.
