# A second try could end a working login, or could not finish a join

**Found by** reading the fix for commands that are cut off.

**Symptom.** A leftover `.unfinished` note made `wick user add` replace a login that somebody had added or renewed since. A `join` that was cut off had used its
ticket up, a fleet whose ticket was lost had to be expelled, and a second `found` or `join` refused the node of the first.

**Cause.** A second try could only replace what the first had made, and the note cannot prove whose that is.

**Fix.** A second try ends nothing. It asks the servers for the same passes again, which they give until those are replaced or used up. A join first stores a
secret, and the servers repeat their answer to whoever shows both that and the ticket.

**Cost.** One more sync in `found` and `join`. A second try needs servers with protocol 5.

**Test.** `tests/system/test_cut_commands.py`, `test_cut_logins.py` and `test_cut_nodes.py`.
