# An exclusive create had two winners, or failed beside other writers

**Found by** the independent check of the clients and the independent check of the mount.

**Symptom.** After a cut of 1.5 s two machines both won. Beside a creator, `>>` hung until its timeout, and `>` made the
creator's close fail.

**Cause.** A name was granted under a directory's short lease alone. Other saves treated a reservation as an entry, and
the creator's save needed the name to be absent.

**Fix.** Reservations are claims that never expire. They exclude only other exclusive creates, and a reservation that
still stands is the creator's only condition.

**Cost.** None.

**Test.** `tests/system/test_mount_saves.py`, and `tests/system/test_mount_behind.py` for claims. A test there made a
close fail by means of this bug. It now puts a directory at the name, and asserts the same.
`tests/system/test_mount_claimed_names.py` has a `put` beside a job's exclusive file.
