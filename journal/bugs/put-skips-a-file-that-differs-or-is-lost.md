# `put -r` skipped files that differed, or whose saved copies were lost

**Found by** the independent check of 0.2.0 before its release.

**Symptom.** It exited with 0 and left another file's bytes under a name, or a lost or revoked file as it was.

**Cause.** A time that Linux had set was taken for proof of the contents, but files written within one tick share it.
And nothing asked whether the saved file could still be read.

**Fix.** A file is skipped only if the saved one reads back equal to it.

**Cost.** A repeated `put -r` reads the whole tree on both sides. It still saves no space twice.

**Test.** `tests/system/test_walks.py`.
