# A failed `get` emptied the file behind a symlink

**Found by** the independent check of the clients.

**Symptom.** `wick get /shot latest` exited with 1, and the file that `latest` led to had 0 bytes.

**Cause.** Only a plain file was written under a temporary name. Anything else was opened with `O_TRUNC` before the
first read.

**Fix.** It is opened when the first bytes have come. A failure after that is `incomplete`, and says that the file has
only a part.

**Cost.** None.

**Test.** `tests/system/test_walks.py`.

**Wrong guesses.** The first fix followed the symlink and replaced the file at its end. The check of that fix showed
that the file lost its mode and its hard links, and that a folder which could not be written now failed.
