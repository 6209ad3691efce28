# Dependants run when they should not, or stay cancelled

**Found by** the outside check of release 0.1.0.

**Symptom.** A cancelled job that had been killed came back when its parent was retried, and a destroyed parent counted
as a success. A dependant that was cancelled during a retry stayed so, though its parent succeeded.

**Cause.** Cancelling and reviving were separate walks over lists that could go out of date.

**Fix.** An unstarted task's state follows from its prerequisites by one rule. A retry is stored as an order, during
which the job cannot finish, and which reviews every descendant.

**Cost.** A destroyed job's outcome is kept for as long as another depends on it.

**Test.** tests/run/steering_test.cc, and the random graphs of tests/run/steering_model_test.cc.
