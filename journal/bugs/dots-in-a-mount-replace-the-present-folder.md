# In a mount, `wick mv DIR .` replaced the present folder

**Found by** the independent check of the fix for relative targets.

**Symptom.** `wick ln FILE .` and `wick rm -r ..` succeeded too, where they had been refused. `wick rm link/../v`
removed another file than the path names.

**Cause.** That fix joined the text to the present folder's path, which gave the dots a last name.

**Fix.** A target of only dots is the directory's capability, which has no name to change. In a mount, `..` after a name
is refused.

**Cost.** One more lookup for such a target.

**Test.** `tests/system/test_relative_targets.py`.
