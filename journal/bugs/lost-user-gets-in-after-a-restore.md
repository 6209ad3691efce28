# A lost user gets in after a restore, and cannot be removed

**Found by** the independent check of recovery, upgrade and authority in release 0.3.0.

**Symptom.** A user was added after 1,000 other accounts, all since the backup. After the restore the login worked, though no such user was listed. So
did any that was made between two restores.

**Cause.** A pass is valid by its hash unless its account is known to be removed, and a recovery counted only the next 1,000 numbers as lost.

**Fix.** A *loss mark* in the set of removed accounts has the servers ask the locate group about every later account.

**Wrong guesses.** Counting the whole gap as removed is not enough. A lost history may have had a larger skip than the present one.

**Cost.** Calls by accounts that are made after a recovery depend on the locate group's lease, and their replies are not reused by shards. That was
already so after a renewal.

**Test.** `AfterRecovery.NoLostLoginWorksHoweverManyThereWere` in `tests/directory`.
