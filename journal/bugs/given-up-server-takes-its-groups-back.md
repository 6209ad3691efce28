# A server that was given up takes its groups back

**Found by** looking for the [collision of accepted old data](accepted-old-data-collides-with-a-server-that-joined-since.md) elsewhere.

**Symptom.** Two of three servers were given up, the survivor went on and was restarted, and then the two came back. They led the roster
and the job queue again, from the history that had been given up, while the survivor led other groups alone.

**Cause.** `--give-up-on` held only until the next start. The manual forbade the return, but a machine that was thought dead starts by itself.

**Fix.** Giving up on a server saves a *ban*, which the servers pass on. A server is ignored until it shows that it knows of its bans, and it
takes one only while it is blank. With data, it stops and says what to do. A new era was passed over, since it would make every other
server's absence stall the cluster just when one has been lost.

At first the survivors still ignored a server that had come back blank, until they were restarted, as the independent check of the fix found.
A group now takes it back once it has dropped it as a voter.

**What it cannot tell.** Servers that return as a majority and reach no survivor go on until they do.

**Cost.** A few bytes in each envelope for each server that was ever given up. A server that returns must fetch its groups again. It keeps its files.

**Test.** `test_servers_that_were_given_up_come_back_only_without_their_groups_data` in `tests/system/test_giving_up.py`.
`test_they_serve_nothing_old_while_the_survivor_is_down` is expected to fail.

**Since then.** [Eras and witnesses](../one-history.md) have replaced bans. Any client that has seen the survivor is refused by those that return.
