# A replaced login keeps its locks, and its changes land late

**Found by** the independent check of recovery, upgrade and authority in release 0.3.0.

**Symptom.** A mount with a leaked login held its locks for ever after `wick user renew`. A change that was waiting at a server took effect after the
command had returned.

**Cause.** Recalls, and the wait for changes in progress, looked only at accounts, and a renewal keeps the account.

**Fix.** Claims and changes in progress record their pass, which is judged again. A waiting call's answer is withheld from a replaced login, as from a
removed one.

**Cost.** 47 bytes in each claim, from protocol 5 on. A lock that was taken before then is not freed.

**Test.** `Renewal` in `tests/locate/removal_test.cc`.
