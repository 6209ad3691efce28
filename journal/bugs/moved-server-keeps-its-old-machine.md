# A server that was moved to another server's machine still counted as a machine of its own

**Found by** the independent check of the core, which put a broken machine's folder on another server's machine.

**Symptom.** 5 of 40 files had both copies on that one machine and stayed so, while `wick status` showed none short.

**Cause.** A server's machine was its host name on the day that it joined. Only its address was announced at each start.

**Fix.** A server that starts at a new IP address takes the present host name as its machine, and announces that with
its address. Copies that then share a machine are moved apart, as before.

That missed a move that keeps the IP address, and a join after a renaming. So a running server also looks at the host name
each second. It always takes a new one, since the other servers that run there see it too.

**Still open.** Servers of one machine count apart until each has seen a renaming. That takes up to a second, or a restart in a container
with a name of its own. The copies then part by themselves. The fix was kept, since the cases that it ends lasted for good on any machine.

**Cost.** None.

**Test.** `test_copies_part_when_a_server_is_moved_to_anothers_machine` in `test_host_names.py`, and the five after
it.

**Wrong guesses.** The first fix took the host name at every start. The check of that fix renamed a machine with two
servers and restarted one, and they then counted as two machines.

The next let servers that shared a name keep it. Its check showed that two machines which both booted as `localhost` then counted
as one for good. The test of a renamed machine had renamed it for the restarted server only, as happens only in containers. It now
renames it for both, and its old form is an expected failure.

Two of these tests gave up after 10 and 20 s while they were expected to fail. They now wait 120 s for a copy to move, as the others do.
