# Servers whose `wick.toml` files differ disagree in silence

**Found by** the independent check of the operator's tools.

**Symptom.** One of three servers was restarted with `retention = "1s"`. Replaced files in the groups that it led lost their history at once, while the
others kept theirs. Nothing said why.

**Cause.** Each leader goes by its own file. Only [`join`](rejoined-server-keeps-old-settings.md) compares the settings with the cluster's.

**Fix.** Each server announces its settings with its address, and the roster stores them. The safest value among all listed servers counts,
whether or not they run. A leader asks the roster's leader before it erases history or forgets a job.

**Cost.** One call in a round that finds something expired. A riskier value counts only once every server has started with it.

**Test.** `tests/system/test_settings_that_differ.py`.

**Wrong guesses.** The first fix asked the running servers for their `retention`. A longer one then stopped counting while its server was
down, and the other three settings were not covered. A command that changes settings in a group was weighed too. It would leave the
released `wick.toml` keys meaning nothing, with no gain in safety.
