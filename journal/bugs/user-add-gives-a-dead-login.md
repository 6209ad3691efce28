# `user add` gave a login that did not work

**Found by** the independent check of the clients.

**Symptom.** If an earlier user of that name had revoked her own root, the new login had the revoked one.

**Cause.** The home's entry was used without asking its directory.

**Fix.** The directory is asked first, and the command says how to move the old name away.

**Cost.** One call.

**Test.** `tests/system/test_walks.py`.
