# Servers that had changed their interface stayed on the wrong one after an early start

**Found by** the independent check of the fix for former addresses.

**Symptom.** Servers were moved to a new card, and later started before it had its address. They went to the old card's
management address, and stayed there.

**Cause.** The interface in `node.toml` is that of the oldest former address, but it limited the return to every one.

**Fix.** At first it limited only the return to the oldest, so a later former address could be captured by an unrelated
interface that got exactly that address. Now each start records its address's interface.

**Cost.** None.

**Test.** `tests/system/test_new_addresses.py`.
