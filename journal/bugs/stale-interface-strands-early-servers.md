# Servers that had changed their interface stayed on the wrong one after an early start

**Found by** the independent check of the fix for former addresses.

**Symptom.** Servers were moved to a new card, and later started before it had its address. They went to the old card's
management address, and stayed there.

**Cause.** The interface in `node.toml` is that of the oldest former address, but it limited the return to every one.

**Partly fixed.** It limits only the return to the oldest. A later former address can still be captured by an unrelated
interface that gets exactly that address. Keeping an interface with each address would cure that, and has not been
tried.

**Cost.** None.

**Test.** `tests/system/test_new_addresses.py`, with an expected failure for the rest.
