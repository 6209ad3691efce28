# A silent name server freezes clients

**Found by** the outside check of release 0.1.0.

**Symptom.** With a host name among the seeds, `wick ls --timeout 2s` took 10 s, and `wick.connect` stopped every Python
thread for as long.

**Cause.** Every name was looked up first, with no deadline, and with the GIL held.

**Fix.** A name is looked up only when no known address answers, on a thread that nobody waits for. `Loop::offload` would
not do, since cancelling it waits for the work. `found` and `join` still wait for the name service.

**Cost.** A name that cannot be found fails the first call, and no longer `connect`.

**Test.** tests/system/test_new_addresses.py.
