# A test founded a cluster before its link was up

**Found by** a full run of CI, at a load of 130.

**Symptom.** `wick found` said that the machine had no address beyond loopback.

**Cause.** The test had only just made the link. Wick passes over an interface that is not running, and Linux marks a new one as running in the background. That is by reading: it was seen once.

**Fix.** The test waits until the link's state is up.

**Cost.** None.

**Test.** `tests/system/machines.py`, which every test of several machines uses.
