# `import` took a stream that was cut after an extended header for whole

**Found by** the independent check of the operator's tools.

**Symptom.** It exited with 0 and imported nothing more. It also left a sealed top unsealed in silence, when the target
had no name.

**Cause.** The end mark was recognised by the bytes that libarchive had consumed, which include such a header.

**Fix.** The stream must really end in a block of zeros. A directory that stays unsealed is reported.

**Cost.** None.

**Test.** `tests/system/test_walks.py`.
