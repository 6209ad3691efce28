# The test of a benchmark ran the plain program under the sanitizers

**Found by** CI, in its sanitized run.

**Symptom.** `wick up` died of SIGSEGV in `test_a_benchmark_leaves_no_witnesses`.

**Cause.** A test's cluster drops `WICK_BUILD` from its environment. So the benchmark ran the program from `build`, with
the sanitizer's library preloaded for Python. That program does not tell the sanitizer of its fibers' stacks.

**Fix.** The test names its build.

**Cost.** None.

**Test.** That test.
