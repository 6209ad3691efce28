# `get` succeeded although the file was refused at its close

**Found by** the independent check of the clients.

**Symptom.** Into a full NFS folder or a Wick mount, `get` and `cat` exited with 0 and left no file.

**Cause.** Nobody read the result of `close`.

**Fix.** `get` closes the file before it renames it. `cat` and `export` close a copy of their output. All three fail if
that fails.

**Cost.** None.

**Test.** `tests/system/test_walks.py`.
