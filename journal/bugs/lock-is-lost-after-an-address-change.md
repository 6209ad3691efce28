# A held lock was lost once its workstation had a new address

**Found by** the independent check of the fixes for changing addresses.

**Symptom.** Any time after the change, a colleague got the lock after 2 s, and the living holder was fenced.

**Cause.** The servers recalled a claim only at the address from which it had been taken.

**Fix.** A holder confirms its locks every 2 s even while it is idle, and the leader recalls a claim wherever it was last
confirmed from. A lock that is wanted within those seconds after a move, or after a moved holder's group has changed its
leader, can still be lost. Its holder is then fenced, so nothing is overwritten.

**Cost.** One small call every 2 s for each group in which a mount holds a lock.

**Test.** `tests/system/test_new_addresses.py`.
