# A pause runs again after a later resume

**Found by** the outside check of release 0.1.0.

**Symptom.** A delayed copy of a process's `pause` or `resume` took effect after the call had returned, with success or
with a definite error, and undid a later call.

**Cause.** Both were declared idempotent, so the kernel sent them on several channels and called silence a definite
error.

**Fix.** The caller first takes a numbered turn, and the processor ignores an order whose turn is not the latest that it
has seen. Making them run at most once was tried first, but a pause of unknown outcome could then still undo a later
resume. `Terminate` runs at most once. The other operations that may be repeated were checked. `Prepare`, `Start` and
`Stop` are ordered by their epochs, and `WriteInput` and log pieces by their offsets. `Report` keeps the first ending,
and `EndRemoved` touches only users who never come back. A late `Pulse` was first judged harmless,
[wrongly](late-pulse-shuts-a-processor-out.md). `ReadOutput` drops only what its caller already had.

**Cost.** A second round trip, and these calls can end in "outcome unknown".

**Test.** The first three tests of tests/run/control_test.cc.
