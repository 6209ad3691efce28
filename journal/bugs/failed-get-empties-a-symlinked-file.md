# A failed `get` emptied the file behind a symlink

**Found by** the independent check of the clients.

**Symptom.** `wick get /shot latest` exited with 1, and the file that `latest` led to had 0 bytes.

**Cause.** Only a plain file was written under a temporary name. Anything else was opened with `O_TRUNC` before the
first read.

**Fix.** `get` follows symlinks and replaces the file at their end. Those in `/proc`, such as `/dev/stdout`, are still
written to.

**Cost.** That file's folder must be writable, as it must if the file is named directly.

**Test.** `tests/system/test_walks.py`.
