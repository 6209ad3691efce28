# A held lock was lost once its workstation had a new address

**Found by** the independent check of the fixes for changing addresses.

**Symptom.** Any time after the change, a colleague got the lock after 2 s, and the living holder was fenced.

**Cause.** The servers recalled a claim only at the address from which it had been taken.

**Fix.** A node confirms all its claims once a second, even idle ones and reservations, and the leader recalls a claim
wherever it was last confirmed from. If that changes during a recall, the 2 s begin again, once.

**Cost.** One small call a second for each group in which a mount has held a claim for more than half a second.

**Test.** `tests/system/test_new_addresses.py`.

**Wrong guesses.** The first fix confirmed only locks, and only every 2 s. That is the whole time allowed for an answer, so
a lock that was wanted just after a move was still lost, and an `O_EXCL` name always was.
