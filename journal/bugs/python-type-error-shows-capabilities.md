# Python's `TypeError` showed capabilities

**Found by** the independent check of the clients in release 0.3.0.

**Symptom.** A call with one argument of the wrong type put all its arguments into the traceback, with any capability that was given as text.

**Cause.** pybind11 adds them to its message, and has no setting for that.

**Fix.** The module's functions go through one dispatcher, which cuts that part off.

**Cost.** The message gives the signature, but not the values.

**Test.** `tests/system/test_python.py`.
