# Three tests of new addresses raced a node's start

**Found by** running the system tests with half of all nodes' starts delayed by 3.5 s.

**Symptom.** The tests did not find the new address in `node.toml`.

**Cause.** The tests were wrong. They read the file as soon as `wick node start --timeout 1` had given up, but the node
itself writes it, and on a busy machine may not have got that far.

**Fix.** They wait for the address to appear.

**Cost.** None.

**Test.** `tests/system/test_new_addresses.py`.
