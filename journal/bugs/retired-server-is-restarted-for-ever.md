# systemd would have started a retired server again for ever

**Found by** the independent check of the operator's tools, as a lead.

**Symptom.** A server that has left stops with status 0. But each later `wick node run`, as after a reboot, said that there
is no such node and exited with 1. The package's unit starts a failed node again after 2 s.

**Cause.** Leaving renames `node.toml`, and the command took that for a wrong name.

**Fix.** If the node has the mark of one that has left, the command says so and exits with 0.

**Cost.** None.

**Test.** `test_a_server_stops_once_it_has_left_and_erases_no_keys` in `tests/system/test_leaving.py` checks the status. It
does not run systemd.
