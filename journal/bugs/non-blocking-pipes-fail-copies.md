# `put -`, `import -` and `export` failed on a pipe that was not blocking

**Found by** the independent review of release 0.1.0.

**Symptom.** They failed with "Resource temporarily unavailable".

**Cause.** EAGAIN was taken for an error, in Wick and in libarchive.

**Fix.** They wait for the pipe, and libarchive reads and writes through Wick's own functions.

**Cost.** None.

**Test.** `tests/system/test_walks.py`.
