# `wick web` kept a header of any length

**Found by** the independent review of release 0.1.0.

**Symptom.** A stranger who sent 200 MiB in one header line made it hold 274 MiB.

**Cause.** cpp-httplib tests a line's length only once it has all of it.

**Fix.** The server reads each request through a stream that ends after 64 KiB.

**Cost.** None.

**Test.** `test_an_endless_header_is_cut_off` in `tests/system/test_web.py`.
