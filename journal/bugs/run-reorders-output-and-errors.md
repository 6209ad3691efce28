# `wick run` reordered output and errors

**Found by** the independent check of clients.

**Symptom.** With `2>&1`, errors came after all the output.

**Cause.** The job always had two pipes.

**Fix.** If both descriptors of `wick run` are one file, the command gets one pipe. With retries it keeps two, since
output is then held and errors are not.

**Cost.** Such a job's stored log has its errors as output.

**Test.** `test_output_and_errors_keep_their_order_in_one_file` in tests/system/test_run_in_place.py.
