# A long read loses its file

**Found by** reading the project's own records.

**Symptom.** Python's `read`, or `Files::read`, could fail partway if the file's last name was removed and forgotten.

**Cause.** Only `wick get`, `export` and the mount took a hold.

**Fix.** `Files::stream` and `Files::read` take it themselves.

**Cost.** A call every 10 s of a read that lasts so long.

**Test.** `Space.ReclaimingSparesAFileThatIsBeingRead` in `tests/file`.
