# An interrupted append left half a record, or a whole one twice

**Found by** the independent check of the clients.

**Symptom.** After `EINTR` the append landed all the same, and the next one overwrote its start.

**Cause.** The request was answered while its work went on, and appends were written at Linux's offset.

**Fix.** Appends go at the draft's end. One that has been interrupted is undone, and one that has been made can no
longer be interrupted.

**Cost.** None.

**Test.** `tests/system/test_mount_one_draft.py`.
