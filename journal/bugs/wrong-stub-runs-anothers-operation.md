# One service's stub ran another's operation

**Found by** the independent check of the commands and clients in release 0.3.0.

**Symptom.** A capability given to the wrong stub ran whichever operation had the same number.

**Cause.** Every generated service had the number 256 by default.

**Fix.** The default is a hash of the service's full name.

**Cost.** Services and callers must be generated again together, or declare 256. One pair of names in 65,000 still shares a
number.

**Test.** `GeneratedService.AWrongStubRunsNothingAndAnExceptionFailsOneCall`.
