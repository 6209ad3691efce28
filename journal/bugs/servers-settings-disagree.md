# Servers whose `wick.toml` files differ disagree in silence

**Found by** the independent check of the operator's tools.

**Symptom.** One of three servers was restarted with `retention = "1s"`. Replaced files in the groups that it led lost their history at once, while the
others kept theirs. Nothing said why.

**Cause.** Each leader goes by its own file. Only [`join`](rejoined-server-keeps-old-settings.md) compares the settings with the cluster's.

**Still open.** No fix was tried. The cure is to keep these four settings in a group, with a command to change them. Going by the most cautious server
instead would still erase early while that one is down.

**Test.** `tests/system/test_settings_that_differ.py`, which is expected to fail.
