# Expelling a processor expels a server of the same name

**Found by** the independent check of the operator's tools.

**Symptom.** `wick node expel blade1` removed a working server, and left the processor's pass valid.

**Cause.** A server could take a processor's name, and `expel` preferred the server.

**Fix.** `ticket` and `join` refuse a processor's name. Where two nodes share one anyway, a workstation included,
`expel` asks for `--role`.

**Cost.** None.

**Test.** `test_a_server_cannot_take_a_processors_name` in `test_joining.py`;
`test_a_name_that_two_nodes_share_needs_a_role` in `test_leaving.py`.
