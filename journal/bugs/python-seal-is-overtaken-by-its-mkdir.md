# Ctrl-C at the start of a seal in Python left `.sealing-XXXX`

**Found by** the independent check of the operator's tools.

**Symptom.** An empty `.sealing-XXXX` stayed if the signal came during the seal's first change.

**Cause.** Ctrl-C cancelled the call while its `mkdir` was on its way. The removal found nothing, and the `mkdir` took effect after it.

**Fix.** The seal runs on a thread of its own and is asked to stop, as the command's is. It waits for the `mkdir` before it removes the copy.

**Cost.** None.

**Test.** `test_so_does_one_in_python_whose_first_change_is_on_its_way` in `tests/system/test_walks.py`.
