# Truncating an open log erases later lines

**Found by** the independent check of the mount in release 0.3.0.

**Symptom.** `truncate` by path returned with nothing sent. A second later the truncation was published, over lines that another
machine had synced since.

**Cause.** The call relied on its own release being the file's last.

**Fix.** It publishes the file before it returns. If another program has an unsaved edit, it truncates the saved version and the
draft separately.

**Cost.** One commit in such a call.

**Test.** `test_truncating_an_open_log_erases_no_later_line` in `tests/system/open_files.py`, on a workstation and in a job.
