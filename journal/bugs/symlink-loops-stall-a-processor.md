# A processor took no work for a while after a job that had made many looping symlinks

**Found by** a repeated run of the tests under ASan, on a busy machine.

**Symptom.** A job did not start within 30 s. The job before it had made 66,000 symlinks that each pointed to itself. With the processor
given a tenth of a core it repeated, and `wick jobs` said that no processor was taking work.

**Cause.** After a job, its processor surveys up to 16,384 of the paths that it used, without yielding. The survey went round each loop 40 times,
and wrote a hint each time.

**Fix.** A name that is met again while it is being followed leads nowhere. With a tenth of a core, the next job then started in 1.3 s.

**Cost.** None.

**Test.** `PathPrefetch.GoesRoundALoopOfSymlinksOnce` in `tests/cache/paths_test.cc`.

**Wrong guesses.** The test that failed is about killed jobs, but about 200 rounds of it alone all passed.
