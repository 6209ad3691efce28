# A joining server imposes default settings

**Found by** the independent check of the operator's tools.

**Symptom.** A new server ran with the default `retention` and `jobs_may_use_network` in the groups that it came to
lead.

**Cause.** `join` wrote a default `wick.toml` and started the server before anyone could edit it.

**Fix.** `join` asks the cluster for the four shared settings, and writes those that the folder has not set. Putting
them in every ticket was passed over, since an old ticket would bring back an old, shorter retention. A ticket has them
only if its issuer's file differs from what the cluster runs with, as it does just after `found` and an edit.

**Cost.** A later change must still be made on every server.

**Test.** `test_a_server_takes_the_settings_of_the_cluster` in `test_joining.py`.
