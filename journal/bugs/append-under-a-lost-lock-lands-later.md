# An append that was made under a lost lock was published later

**Found by** the independent check of clients' records.

**Symptom.** The next holder read a ledger twice under one lock, and saw a line appear.

**Cause.** A workstation names a log that met an outage once it can, with no locks attached. Only a log that was itself
locked was excepted.

**Fix.** A log is not named late if one of its writers holds or has lost a lock, descends from such a process, or can no
longer be traced while the mount has a lock in use. It goes into the history.

**Cost.** Some bystanders' logs go into the history where they would have been named.

**Test.** `tests/system/test_mount_lock_files.py`.

**Wrong guesses.** The first fix changed nothing, because the list of a draft's writers left out those of logs. So did the
fencing of drafts.
