# A service that declared its state file forgot it at every move

**Found by** the independent check of services and the dashboard after release 0.3.0.

**Symptom.** State that had been synced and acknowledged was gone after a drain.

**Cause.** Declared outputs are saved on success, and a service never succeeds.

**Fix.** `--service` with `--output` is refused.

**Cost.** None.

**Test.** `BesideServices.NoneMayDeclareAnOutput` in tests/run.
