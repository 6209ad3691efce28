# `--root .` gives a job the whole name space

**Found by** the outside check of release 0.1.0.

**Symptom.** In a mount, a job that was to be confined to the present folder saw everything, and started at the top.

**Cause.** `--root` was read from the top, while `--cwd` was read from the present folder.

**Fix.** Both go from the present folder. Outside a mount, a relative root that comes to the top is refused. A job
starts in the present folder if that lies within its root.

**Cost.** A relative `--root` that is typed in a mount has a new meaning.

**Test.** `test_a_root_goes_from_the_present_folder` in tests/system/test_job_folders.py.
