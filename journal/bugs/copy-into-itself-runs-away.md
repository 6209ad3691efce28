# `put -r` and `get -r` copied a tree into itself 270 times

**Found by** the independent check of the commands and clients in release 0.3.0.

**Symptom.** In a mount, `wick put -r . backups/monday` went on until the path had 4,096 bytes.

**Cause.** Neither walk knew that a local folder and a directory can be the same.

**Fix.** `OwnCopy` knows the copy's folders by their inode numbers. A walk that meets one names it, leaves it out and exits
with 1, as `cp -r` does.

**Wrong guesses.** Another cluster's mount has the same numbers. They were first told apart by whether the folder's time lay between two
readings of the directory's. But a copy starts with its source's old time, so that span could cover any folder's.

**Cost.** None.

**Test.** Three tests in `tests/system/test_copies.py`.
