# `wick down` missed a node that was starting afresh at a new address

**Found by** the independent check of the operator's tools, as a lead.

**Symptom.** For a moment after a running node had followed its machine to a new address, `wick down` said that no node
runs, with status 0, and the node went on.

**Cause.** A node counts as running while it holds its lock. It starts afresh by `exec`, which closed the lock's descriptor.

**Fix.** The descriptor stays open, and the new start takes it over. A stop signal that comes meanwhile stays pending.
A processor with a cgroup of its own exits instead and systemd starts it again, so `systemctl stop` is the way to stop that.

**Cost.** None.

**Test.** `test_down_stops_a_node_that_is_starting_afresh_at_a_new_address` in `tests/system/test_machines.py`.
