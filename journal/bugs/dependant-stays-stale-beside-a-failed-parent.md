# A dependant stayed stale beside a failed parent

**Found by** the independent check of clients.

**Symptom.** `retry --dependants` left a dependant as succeeded if a redo of another of its parents had failed. It was
never made again.

**Cause.** Only a task whose prerequisites were pending was queued, and a failure outranks that.

**Fix.** It is queued, and so is cancelled until the failed parent is retried. A cancelled task passes the order on to
its own dependants.

**Cost.** None.

**Test.** `SteeringModel.EveryTaskIsWhereTheRuleOfDependenciesPutsIt`, whose model had the same mistake.
