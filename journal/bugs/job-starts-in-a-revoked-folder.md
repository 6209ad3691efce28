# A job starts in a revoked folder, and can succeed

**Found by** the outside check of release 0.1.0.

**Symptom.** A job whose root or `--cwd` had been revoked ran, and exited with 0 if it ignored its errors.

**Cause.** Entering a directory asks nothing of that directory's own server.

**Fix.** While the sandbox is prepared, the processor asks that server. A definite refusal refuses the job. After 2 s of
silence the command starts, and can then read nothing there either.

**Cost.** One or two small calls for each attempt, beside its commit.

**Test.** `test_a_revoked_root_or_folder_is_refused` in tests/system/test_job_folders.py.
