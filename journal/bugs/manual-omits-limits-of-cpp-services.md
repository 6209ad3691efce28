# The manual left out three limits of a service in C++

**Found by** the independent check of the clients.

**Symptom.** An exception in a handler ended the service, as did a recursion past 256 KiB. `wick call` was refused by a
generated service.

**Cause.** These are by design, but the manual described `wick call` as if it reached any service, and gave no stack
size.

**Fix.** The manual says all three. No caller gets a wrong answer: the first two end as "outcome unknown", and the third
is a clear refusal.

**Cost.** None.

**Test.** None, since only the manual changed.
