# Renaming a new log erases later lines

**Found by** the independent check of the mount in release 0.3.0.

**Symptom.** A log that had not been saved yet was renamed over a shared one. Another machine still saw the old log and appended
to it, and the new one then replaced those lines.

**Cause.** A draft that had never been saved always moved without the servers.

**Fix.** A rename first publishes any log, and then moves its entry.

**Cost.** One more commit for a log with unsaved lines.

**Test.** `test_renaming_a_new_log_erases_no_later_line` in `tests/system/open_files.py`, on a workstation and in a job.
