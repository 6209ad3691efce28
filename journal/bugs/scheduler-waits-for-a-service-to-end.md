# The scheduler keeps room for a job that must wait for a service to end

**Found by** the independent check of the core.

**Symptom.** The processor that was left to empty for a large job ran a service, so it stood idle for good and the job
never started. Likewise, a job that needed all of a limit's units, of which a service held one, kept the other units
from every later job.

**Cause.** Both rules asked whether the job could start if nothing else ran, but a service does not end.

**Fix.** Each processor and limit counts what services hold, and both rules leave that out.

**Cost.** A job that fits only once a service has gone has nothing kept for it until then.

**Test.** `BesideServices.ALargeJobWaitsForAProcessorThatCanEmpty` and
`BesideServices.NoUnitsAreKeptForAJobThatNeedsTheirsToo` in tests/run.
