# In a job, relative targets were refused as being in another login's mount

**Found by** the independent check of jobs.

**Symptom.** A job with `--network` and its owner's login could not submit a job or use a relative target from anywhere in `/wick`. Release
0.1.0 allowed both.

**Cause.** A client knows whose mount it is in by the mount's name. A sandbox is made before its job is known, so its mount has a fixed one.

**Fix.** The processor puts the proper name in `WICK_MOUNT`, and the client uses that for the sandbox's mount. A job with another root is
still refused.

**Cost.** One more variable for jobs that have the network. A program that clears it must give whole paths.

**Test.** `test_a_job_with_its_owners_login_goes_from_its_present_folder` in `tests/system/test_gateway.py`.
