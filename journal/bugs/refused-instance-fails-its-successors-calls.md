# A replaced job's last start fails its successor's calls

**Found by** the independent check of the core and its clients.

**Symptom.** A few calls to a sound instance had unknown outcomes, when the job that it had replaced started once more on the same processor.

**Cause.** An instance listened before it registered, and so took calls that it dropped when it was refused.

**Fix.** It listens only once it has the port.

**Cost.** None.

**Test.** `AReplacedJobThatStartsBesideItsSuccessorTakesNoCalls` in `tests/locate/user_service_test.cc`.
