# A mount elsewhere on the machine keeps a job from sharing a file's pages

**Found by** CI, in `test_a_job_rewrites_a_large_file_that_it_has_open`.

**Symptom.** A job that had a large file open saw its own later append, where it usually keeps the old bytes. That
happened in 4% of runs with 30 at once, on `75b73b0` too.

**Cause.** The shared file is opened with `RESOLVE_CACHED`, which gives `EAGAIN` if Linux must leave its lockless walk.
A mount or unmount anywhere can cause that, and each sandbox makes many. The job then got private pages, which an
appender shares.

**Fix.** The open is tried again, up to 100 times. The test then passed 240 runs of 240 in the same way.

**Cost.** None.

**Test.** That test, run many at once.

**Wrong guesses.** That the prefetcher's own open made the reader follow the file, and that it held the file open first.
Ruling each out changed nothing.
