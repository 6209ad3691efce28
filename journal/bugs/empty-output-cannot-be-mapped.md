# A descriptor that was opened on an empty output cannot be mapped

**Found by** the independent check of the fixes to declared outputs.

**Symptom.** `mmap` gives `ENODEV`, even after the task has appended to the file.

**Cause.** Such a descriptor bypasses the page cache, or Linux would not show that it was read.

**Fix.** A job's mount allows such descriptors to be mapped, which Linux offers since 6.6.

**Cost.** None.

**Test.** `test_an_empty_output_can_be_mapped_once_it_has_grown` in `tests/system/test_output_races.py`.

**Ended** on every Linux. An output's attributes are never cached, so a read of an empty one asks for its size, and needs no direct descriptor.
