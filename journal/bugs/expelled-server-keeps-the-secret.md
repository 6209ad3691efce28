# An expelled server keeps the cluster's secret

**Found by** the outside check of release 0.1.0.

**Symptom.** Whoever has an expelled server's `identity.toml` or ticket can make any capability, and join again.

**Cause.** One secret mints every check field and proves every group's port, and each server needs it.

**Why it is open.** A capability that the thief mints is bit for bit an honest one. So any cure voids every capability
and login that exists, including those that users keep outside the cluster, and changes every port. Volume headers,
content tags and queued jobs would have to be made again too. That is a new cluster with the old data, which `export`
and `import` give today. Refusing the expelled server's own key would only look like a fix, since the secret makes an
administrator's login.

**Test.** `test_an_expelled_servers_ticket_admits_nobody` in `test_leaving.py` is expected to fail.
