# An early signal, or Ctrl-C in Python, left `.sealing-XXXX`

**Found by** the independent check of the operator's tools.

**Symptom.** The unfinished copy stayed beside the new name.

**Cause.** The command caught signals only while it filled the copy. Python's Ctrl-C cancels a call where it stands, so
nothing cleaned up.

**Fix.** The command listens from before the first change until after the last. Python removes the copy in a second call
before it raises `KeyboardInterrupt`.

**Cost.** Stopping waits for the servers. A second Ctrl-C does not.

**Test.** `test_so_does_a_seal_that_has_only_just_begun` and `test_so_does_a_seal_in_python` in `test_walks.py`.
