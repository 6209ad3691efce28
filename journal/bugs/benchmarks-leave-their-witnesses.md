# The benchmarks and the demo left their servers' witnesses in memory

**Found by** looking at `/dev/shm` after they had run.

**Symptom.** Each run left a file `wick-witness-*` for each of its servers.

**Cause.** They delete their clusters' folders themselves, and [the earlier fix](scratch-clusters-leave-their-witnesses.md)
covered only `wick verify` and the tests.

**Fix.** They remove the files that name their own folder, once the cluster has stopped.

**Cost.** None.

**Test.** `test_the_demo` and `test_a_benchmark_leaves_no_witnesses` in `tests/system/test_manual.py`.
