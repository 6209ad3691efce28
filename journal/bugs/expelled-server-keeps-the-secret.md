# An expelled server keeps the cluster's secret

**Found by** the outside check of release 0.1.0.

**Symptom.** Whoever has an expelled server's `identity.toml` or ticket can make any capability, and join again.

**Cause.** One secret mints every check field and proves every group's port, and each server needs it.

**Fix.** `wick cluster rekey`; see [rekeying.md](../rekeying.md). A capability that the thief mints is bit for bit an honest one, so any cure
voids every login and every capability that is kept outside the cluster.

**Test.** `tests/system/test_rekey.py`.
