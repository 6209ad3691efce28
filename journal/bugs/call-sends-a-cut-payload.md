# `wick call` sent part of its input after a read error

**Found by** the independent check of the operator's tools and clients.

**Symptom.** A handler was given `delete /shots` in place of a longer path, and the command exited with 0.

**Cause.** Any failed read was taken for the end of the input.

**Fix.** The input is read as `put` reads it.

**Cost.** None.

**Test.** `test_a_payload_that_cannot_be_read_is_not_sent` in `tests/system/test_standard_descriptors.py`.
