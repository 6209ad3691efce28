# `wick up` can add no node once the founder's passes have been revoked

**Found by** the independent check of the fix to revoked passes.

**Symptom.** After the manual's cure for a leaked login, `wick up --processors N` said that the capability was not
valid. That cure also left the root out.

**Cause.** It made the administrator's pass from the cluster's secret, at its first generation.

**Fix.** It asks for the present generation, as a joining server does. The manual names the root too.

**Cost.** One call.

**Test.** `test_nodes_can_be_added_after_the_founders_passes_were_revoked` in tests/system/test_users.py.
