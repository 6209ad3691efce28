# `wick run` cut a large input short

**Found by** the independent check of clients.

**Symptom.** A file of 4 GiB + 16 KiB ended after 16 KiB, with status 0.

**Cause.** `FIONREAD` gives an `int`.

**Fix.** A file's size comes from `fstat`.

**Cost.** None.

**Test.** `test_the_size_of_a_large_input_does_not_wrap` in tests/system/test_run_in_place.py.
