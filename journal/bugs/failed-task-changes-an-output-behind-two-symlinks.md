# A failed task changes an output behind two symlinks

**Found by** the independent check of jobs in release 0.3.0.

**Symptom.** With `out -> latest -> take`, a task renamed a file onto `latest` and exited with 1. `out` then gave its bytes.

**Cause.** Only the first symlink and the last file were declared, and only as they were when the task began.

**Fix.** `follow_path` gives every spelling of a path, and all are declared. The mount adds those that an output comes to lead to. A symlink can now be made at such a name, and is held like a file.

**Cost.** A task that points a middle symlink elsewhere fails if it has outputs in other folders too, as it does for the first symlink.

**Test.** `tests/system/test_output_paths.py`
