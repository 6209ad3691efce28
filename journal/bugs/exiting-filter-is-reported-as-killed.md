# A filter that was just exiting was reported as killed

**Found by** CI, where `test_so_does_one_that_works_for_long` failed once.

**Symptom.** The job's output was whole, but `wick run` said that processes which it left behind had been killed.

**Cause.** A filter is known by the files that it holds. One that had closed them and not yet exited counted as another
process, and its 10 s were long over.

**Fix.** When the last filter has let go, whatever still works gets 3 s more.

**Cost.** A job with both a filter and a busy background process may end 3 s later.

**Test.** `test_one_that_has_closed_its_output_is_left_to_exit` in `tests/system/test_run_in_place.py`, whose filter
lingers for 0.3 s.
