# `seekdir` skipped names after removals

**Found by** the independent check of the mount.

**Symptom.** As many names were skipped as had been removed before that place.

**Cause.** An offset was a count of entries.

**Fix.** An offset stands for a name that the listing has given.

**Cost.** A listing remembers up to 16 MiB of names, and refuses a seek to one that it has forgotten.

**Test.** `tests/system/test_mount_reading.py`.
