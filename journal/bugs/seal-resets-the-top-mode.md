# `seal` reset the mode of the top directory

**Found by** the independent check of the clients.

**Symptom.** Mode 700 became 755.

**Cause.** The top was made with the default mode.

**Fix.** It takes the source's.

**Cost.** None.

**Test.** `tests/directory/walks_test.cc`.
