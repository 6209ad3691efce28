# The manual took a seal for a snapshot

**Found by** the independent check of the operator's tools.

**Symptom.** Backups of a changing tree that was sealed first, as the manual advised, lacked a file that was being
moved.

**Cause.** A seal copies one directory after another, as its own page says. The advice was false.

**Fix.** The manual says to back a tree up while it is at rest. Wick has no snapshots.

**Cost.** None.

**Test.** None, since only the manual changed.
