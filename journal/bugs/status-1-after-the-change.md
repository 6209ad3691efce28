# A command exited with 1 after its change, because its output could not be written

**Found by** the independent check of the clients.

**Symptom.** `wick submit > full-disk` had queued its job. `wick cap revoke` lost a file's only capability.

**Cause.** The error of the write was handled as any other.

**Fix.** The table of commands says which ones only read. Any other exits with 123 if its output fails, and puts that output
on stderr. `cap revoke` also survives a closed pipe.

**Cost.** A script that tested for status 1 there now sees 123.

**Test.** `tests/system/test_standard_descriptors.py`.
