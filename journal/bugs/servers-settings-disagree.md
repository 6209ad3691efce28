# Servers whose `wick.toml` files differ disagree in silence

**Found by** the independent check of the operator's tools.

**Symptom.** One of three servers was restarted with `retention = "1s"`. Replaced files in the groups that it led lost their history at once, while the
others kept theirs. Nothing said why.

**Cause.** Each leader goes by its own file. Only [`join`](rejoined-server-keeps-old-settings.md) compares the settings with the cluster's.

**Fix.** Before a leader erases history that has outlasted its own `retention`, it asks every other server that runs for theirs, and goes by
the longest. It logs the first longer one that it hears of. A leader hears a majority, so one server's file never erases early. If an asked
server does not answer, only what was forgotten is erased in that round.

**Cost.** One call to each server in a round that finds something expired. A shorter `retention` counts only once all running servers have it.

**Still open.** Each leader goes by its own `repair_after`, `job_memory` and `jobs_may_use_network`, as the guide says. The cure for those is
to keep them in a group, with a command to change them. A longer `retention` also stops counting while its only server is down.

**Test.** `tests/system/test_settings_that_differ.py`, where the case of `job_memory` is expected to fail.
