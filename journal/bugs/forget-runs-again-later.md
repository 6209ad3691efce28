# A `forget` ran again later, and erased newer history

**Found by** the independent check of the clients.

**Symptom.** After a spike of delay, a `forget` that had succeeded over a new channel ran once more from the old one,
and erased what had been removed since. One that had failed with a definite error could run too.

**Cause.** It was declared idempotent, but ended whatever was in the history when it ran.

**Fix.** It first reads the group's log index, and then ends only versions up to that index, a page in each durable
call. So it runs once, and even a call whose outcome is unknown spares later history. A first try used log time as the
bound, and failed its test: many commands share one log time. The other repeatable calls of the directory and catalogue
services were read with the same question. `ForgetRemoved` had the same fault, and now names the removal that it is for.
A late `ClaimDirectory` could bring back a claim that had been revoked, so it is durable now. Fences, horizons,
departures and payments only rise; `Prepare` and `Finish` go by tickets; `StartRun` names the run that it follows; a
reference's number is never used again; a late `Lock`, `Fetch`, `Hold` or `Claim` only makes somebody wait.

**Cost.** One more round trip for a name or directory that has history. Each version in history stores a log index.

**Test.** `Forget` in `tests/directory/removals_test.cc`, and `tests/system/test_late_forget.py`. The simulator cannot stage
the late copy, since its delays keep packets in order.
