# Losing the founder's machine ends all administration

**Found by** the independent check of the operator's tools.

**Symptom.** The only administrator's login was on the founder, and a copy of it named no other server.

**Cause.** The login was written once, at the founding.

**Fix.** Every server's machine gets an administrator's login, at its `join` or at a start that finds none. It follows
from the cluster's secret, which is there already, and is found however often its parts have been revoked. Nodes keep
the seeds in that file up to date.

**Cost.** None. A copy on a machine that is no node keeps the seeds of the day that it was made.

**Test.** `test_any_server_can_administer_the_cluster` and `test_the_founders_login_names_every_server` in
`test_joining.py`.
