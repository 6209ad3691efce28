# A file that a silent workstation has emptied shows as it was

**Found by** comparing the manual's exceptions with the promises.

**Symptom.** A workstation closed an empty file and went silent before it had named it. Others then read the old version, although `close` had
returned. That breaks the mount's fifth rule.

**Cause.** The mount cannot tell a last `close` from an earlier one, such as a shell's before it starts the writer. So the servers let an empty
pending version lapse, where they name any other.

**Open.** Naming it would replace good files with empty ones whenever a machine died before a writer had begun.
[The options](../lost-claims.md#an-empty-file-that-a-frozen-mount-named-late) were weighed, and nothing more has been tried.

**Test.** `Claims.NothingOvertakesTheCloseOfAnEmptyFile` in tests/directory, which is expected to fail. It makes a mount's calls in the simulator.
