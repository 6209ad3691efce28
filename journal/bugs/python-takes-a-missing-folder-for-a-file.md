# Python made a file of a name that ended in a slash

**Found by** the independent check of the command and the manual.

**Symptom.** `w.rename("/a", "/done/")` made a file `/done`, and the next such call replaced it. So did `save`, `link`,
`symlink` and `wick ln -s`.

**Cause.** The earlier fix for `put` and `mv` was in the command only.

**Fix.** The command and Python share the check.

**Cost.** None.

**Test.** `tests/system/test_relative_targets.py`.
