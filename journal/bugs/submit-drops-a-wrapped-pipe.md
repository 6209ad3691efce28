# Behind a wrapper, `wick submit` could drop its input with status 0

**Found by** the independent check of jobs.

**Symptom.** The job ran on no input and emptied its output, behind `flock` with a lock file that had bytes, or behind any wrapper if the first stage was silent for 10 s.

**Cause.** A wrapper whose first argument names a file with bytes was taken for a script's interpreter. And a pipeline that had not ended was refused only if it had bytes.

**Fix.** A file that the wrapper holds open and has not read is no script. A pipeline that has not ended is always refused.

**Cost.** `sleep 60 | timeout 99 wick submit true` now fails, and says to give it `/dev/null`.

**Test.** `test_a_lock_file_with_bytes_is_no_script` in `tests/system/test_job_output.py`, and the one after it.
