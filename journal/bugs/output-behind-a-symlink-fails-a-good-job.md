# An output behind a symlink fails a good job

**Found by** the outside check of release 0.1.0.

**Symptom.** A job with `--cwd latest --output a.png`, where `latest` is a symlink, wrote its file and failed with "not
a directory".

**Cause.** Outputs were looked up by their text, and only the mount follows symlinks. For the same reason the mount did
not hold such an output back until the job had succeeded.

**Fix.** The processor follows each output's path as the command would: before the start, to tell the mount the real
names, and again for the check.

**Cost.** A lookup for each output before the sandbox is prepared.

**Test.** `test_outputs_are_found_through_symlinks_and_change_only_on_success` in tests/system/test_job_folders.py.
