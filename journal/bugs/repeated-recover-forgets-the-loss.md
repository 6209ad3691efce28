# A recovery that is given again says that nothing is missing

**Found by** the independent check of the operator's tools.

**Symptom.** An heir hung during `wick recover`. The second command reported no loss and paused no job, and a finished job ran again.

**Cause.** Entering the first era vouched for the copies and dropped the disputes, and its doubts ended with it.

**Fix.** An era records, for each group, the last era that may have lost its changes, and hands that on. A group that has had no leader since is still in doubt.

**Cost.** Eight bytes for each group in the era's record.

**Test.** `Eras.ARecoveryThatIsGivenAgainStillWarnsOfTheLoss` in `tests/replica/eras_test.cc`.
