# `import` took a zeroed header for the end of the archive

**Found by** the independent check of the operator's tools.

**Symptom.** A damaged backup was imported in part, and sealed, with status 0.

**Cause.** Nothing after the first block of zeros was looked at.

**Fix.** The reader goes on to the end of the input, and fails at any byte that is not zero. An archive that is all
zeros from a header onwards cannot be told from a shorter one.

**Cost.** `import` waits for its input to be closed, and refuses two archives joined together.

**Test.** `test_zeros_in_the_middle_of_a_stream_are_not_its_end` in `test_backup.py`.
