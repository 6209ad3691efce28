# A job's result differs from the workstation's

**Found by** the outside check of release 0.1.0.

**Symptom.** Often with status 0: all jobs had one process id, the environment and umask were dropped, paths differed,
`--chunk` with only `{frame}` skipped frames, `{frame:04d}` stayed text, unread input was swallowed, `/etc` was too
small, and gcov lost counts.

**Cause.** The sandbox was built to be small and not to be like its submitter, and the mount had no locks.

**Fix.** A job has its submitter's environment, umask and mounts, its own range of process ids, and what is public in
`/etc`. Tokens that would miss frames are refused. Unread input is left for the next reader. The mount has locks.

**Cost.** The servers store each job's environment.

**Test.** tests/system/test_job_surroundings.py and test_job_programs.py.
