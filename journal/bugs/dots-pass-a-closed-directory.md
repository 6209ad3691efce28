# `..` leads through a directory of mode 0

**Found by** the outside check of release 0.1.0.

**Symptom.** `cat shut/../f` succeeds.

**Cause.** Linux checks that only if the mount has `default_permissions`.

**Open.** That option was tried for all mounts. Every step of a path then needs fresh attributes from the servers, so in
an outage even entering an open directory blocks. The fault test of killing queued processes hung on it, and the option
was taken out again. The name reaches nothing that the caller could not reach without it.

**Cost.** None.

**Test.** An expected failure in `tests/system/test_mount_paths.py`.
