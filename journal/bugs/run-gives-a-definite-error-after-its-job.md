# `wick run` gave a definite error after its job took effect

**Found by** the independent check of clients.

**Symptom.** It exited with 125 if it could not write the output or keep the input, although the job had changed files.

**Cause.** The local error was passed on unchanged.

**Fix.** The job is killed as before, and the outcome is unknown.

**Cost.** Status 123 replaces 125.

**Test.** `test_output_that_cannot_be_written_is_no_definite_error` in tests/system/test_run_in_place.py.
