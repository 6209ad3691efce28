# A large output with a patched header is lost

**Found by** the independent check of jobs in release 0.3.0.

**Symptom.** A job wrote a zip archive of 100 MiB as its declared output, closed it, and ran for 20 s more. It failed, and the
bytes were in no history.

**Cause.** An upload sent the patched chunk with its seal, and left the draft pointing at the unpatched one on the servers. They
erase what a seal does not list, so a second upload could not read it.

**Fix.** A piece that differs from its sealed chunk takes those bytes. So every piece is in memory or in a sealed tree.

**Cost.** Up to eight more chunks stay in memory until the commit.

**Test.** `ScatteredWrites.SurviveAnUploadThatIsNotCommitted` in `tests/file/scattered_writes_test.cc`.
