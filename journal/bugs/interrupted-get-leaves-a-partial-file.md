# Ctrl-C left `get`'s partial file

**Found by** the independent check of the clients.

**Symptom.** A `.wick-XXXX` file stayed in the folder.

**Cause.** Only a destructor removed it.

**Fix.** A thread waits for SIGINT, SIGTERM and SIGHUP, removes the partial files and raises the signal again.

**Cost.** None.

**Test.** `tests/system/test_walks.py`.
