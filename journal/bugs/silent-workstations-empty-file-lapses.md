# A file that a silent workstation has emptied shows as it was

**Found by** comparing the manual's exceptions with the promises.

**Symptom.** A workstation closed an empty file and went silent before it had named it. Others then read the old version, although `close` had
returned. That breaks the mount's fifth rule.

**Cause.** The mount cannot tell a last `close` from an earlier one, such as a shell's before it starts the writer. So the servers let an empty
pending version lapse, where they name any other.

**Fix.** The servers name an empty version like any other. Alone, that would replace a good file with an empty one whenever a machine died before a writer had begun,
which is why [it was once rejected](../lost-claims.md#an-empty-file-that-a-frozen-mount-named-late). So the mount has the version lapse once it has proof that the file outlived
that close: another descriptor of the closer's, a later write, or no release although the closing thread is at rest. The next close takes that back before it returns.

A machine that dies before it has the proof, usually 0.1 s, leaves the empty file, as a local disk does after `>`. The old version is in the history.

**Cost.** A commit for an empty file that stays open after a close, and another at its next close.

**Wrong guess.** A timer alone is no proof, since the closing thread may not have run since its answer.

**Test.** `Claims.NothingOvertakesTheCloseOfAnEmptyFile` in tests/directory, and `tests/system/test_silent_writers.py`.
