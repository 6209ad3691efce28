# A user's idempotent call took effect after a definite error

**Found by** the independent check of clients.

**Symptom.** A C++ service's `idempotent` operation gave `timeout`, and then overwrote a later call's value.

**Cause.** Its stub had the class of a read, which never ends as unknown.

**Fix.** Users' idempotent operations have a class of their own. It is resent in the same way, but once a copy may have
run it ends in success or as unknown.

**Cost.** Callers must handle an unknown outcome.

**Test.** `Idempotent.ACallThatTakesEffectAfterItsDeadlineIsUnknown` and
`Routing.ARepeatableCallThatMayHaveRunIsNeverRefusedForCertain`.
