# A processor's ticket admits a second machine

**Found by** the independent check of the operator's tools.

**Symptom.** A second `join` with one ticket succeeded, and the first machine's jobs were lost.

**Cause.** The ticket's pass was the processor's pass for life, so a second machine looked like a restart.

**Fix.** `join` exchanges the ticket's pass for a new one, which revokes it. A processor that joined under 0.1.0 still
has its ticket's pass, so the exchange is refused while a processor of that name runs.

A spent ticket was then still the first generation of the pool pass, which servers accept by its hash alone. So a ticket is now an object of
its own kind, which is no pass, and the servers ask the locate group about the passes of processors that joined earlier.

**Cost.** A machine that is installed afresh needs `wick node expel` and a new ticket.

**Test.** `test_a_processors_ticket_admits_one_machine` in `test_joining.py`.
