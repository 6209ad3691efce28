# Retiring and expelling leave the operator stuck

**Found by** the independent check of the servers.

**Symptom.** `retire` waited for ever without a word, and could not be undone. After an acknowledged `expel`, groups
waited for the expelled server. `--give-up-on` was refused by a server that started first.

**Cause.** `retire` dropped its reason each round. `expel` changed only the roster, though only a group's leader can
drop a voter. `--give-up-on` looked the name up in the map of the server's joining.

**Fix.** `retire` says every 10 s what it waits for, ends once nothing moves, and has `--undo`. `expel` changes nothing
while a group has no leader, and returns only when no group has that voter. Counting an expelled voter as given up would
be unsafe, since it may hold acknowledged changes. A server that is told to give up on a name waits for the roster.

**Cost.** A server cannot be expelled while any group has no leader.

**Test.** `Stuck` and `test_a_server_can_give_up_on_one_that_joined_after_it` in `test_leaving.py`.
