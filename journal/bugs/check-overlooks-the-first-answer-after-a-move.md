# The outside check overlooks the first answer after a move

**Found by** `system.promises`, which said that a client took 5.0 s to reach the moved servers.

**Symptom.** That client runs a job for each read, which took 1 to 2.5 s before and after the move. It had an answer at 2.5 s.

**Cause.** The rule counted only `get`, and not `get_source`, which is the same call.

**Fix.** It counts both. An independent check of the record found the new rule as strict.

**Cost.** None.

**Test.** None of its own.
