# `stat .` showed an old mode, and a job with a faked clock saw old names

**Found by** the independent check of the mount and the independent check of the clients.

**Symptom.** For up to 200 ms after a `chmod` elsewhere; and for good, under a clock that was faked to 1970.

**Cause.** A notice dropped the name but not the directory's attributes. The preloaded library judged leases by
whichever `clock_gettime` the program had.

**Fix.** Both are dropped, and the library calls the C library's own function.

**Cost.** None.

**Test.** `tests/system/test_mount_reading.py`.
