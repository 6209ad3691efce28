# In a folder of a mount, `wick rm -r cache` removed `/cache`

**Found by** the independent check of the command and the manual.

**Symptom.** In a mount's folder, `wick put notes .` replaced `/notes`, and `wick forget -r .` erased the history of the
whole name space. Each exited 0.

**Cause.** Any text that was no capability started at the root. Only `--cwd` and `--root` looked at the present folder.

**Fix.** `Names::target`, which the command, Python and C++ programs share, goes from the present folder inside a mount.
It checks that the path still leads to that folder, and refuses if not. `cap revoke .` stays refused.

**Cost.** A relative target reads the table of mounts, and inside a mount costs one more lookup. A script that meant `/`
by it must say so, as the changelog explains.

**Test.** `tests/system/test_relative_targets.py`.
