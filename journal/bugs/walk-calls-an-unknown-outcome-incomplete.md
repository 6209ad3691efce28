# A walk of a tree called an unknown outcome `incomplete`

**Found by** the independent check of the verdicts on the manual.

**Symptom.** `wick rm -r` that met an outage gave status 1, although a removal might still take effect.

**Cause.** After its first change, a walk turned every error into `incomplete`. We had judged that right, without reading this case.

**Fix.** If any change's outcome is unknown, so is the walk's.

**Cost.** Such a command now exits with 123, and Python raises `OutcomeUnknown`.

**Test.** `cut` in `tests/system/cuts.py` requires it of every command that is cut off.
