# After a recovery, `wick ls` called a new file's capability invalid

**Found by** the independent check of the operator's tools.

**Symptom.** A good capability for a file gave `bad_capability` where a directory was expected, in place of `not_directory`. So `wick ls` of it failed. That held for every file
that was made after a recovery or an excuse, and for every file that had been revoked.

**Cause.** The directory server checked such a capability against generation 0. The [fix for two restores](two-restores-share-capabilities.md) gave new files another first generation.

**Fix.** It checks against the file's present generation. The other places that try generation 0 ask for the real one if that fails.

**Cost.** One read of the store for such a call.

**Test.** `ANewFileIsNoDirectoryAndNoForgery`, in `tests/directory/after_recovery_test.cc`.
