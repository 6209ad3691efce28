# A server that was moved to another server's machine still counted as a machine of its own

**Found by** the independent check of the core, which put a broken machine's folder on another server's machine.

**Symptom.** 5 of 40 files had both copies on that one machine and stayed so, while `wick status` showed none short.

**Cause.** A server's machine was its host name on the day that it joined. Only its address was announced at each start.

**Fix.** A server that starts at a new IP address takes the present host name as its machine, and announces that with
its address. Copies that then share a machine are moved apart, as before.

**Cost.** None. A move that keeps the IP address is still not noticed, and has an expected failure.

**Test.** `test_copies_part_when_a_server_is_moved_to_anothers_machine` in `test_servers_change.py`, and the test after
it.

**Wrong guesses.** The first fix took the host name at every start. The check of that fix renamed a machine with two
servers and restarted one, and they then counted as two machines.

**Still open.** A server that joins after its machine was renamed counts apart from the one that is there, as in 0.1.0. It has an
expected failure too. Counting servers with one IP address as one machine was not tried.
