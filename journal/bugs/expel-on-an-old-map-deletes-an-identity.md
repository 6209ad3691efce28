# `node expel` on an old map deletes a server's identity

**Found by** the independent check of the servers.

**Symptom.** On a server's own machine the command stopped it, deleted its keys and exited 0, and the roster still
listed it.

**Cause.** A name that any server's map lacked was taken for a workstation's.

**Fix.** The command reads the roster from the locate group's leader, and forgets a local server only if that lists its
port as gone.

**Cost.** One more call.

**Test.** `test_a_server_stops_once_it_has_left_and_erases_no_keys` in `test_leaving.py`.
