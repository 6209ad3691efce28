# An outage well within the timeout dropped finished files

**Found by** the independent check of the mount.

**Symptom.** After 55 s without the servers, closes failed on a mount that would wait 10 minutes.

**Cause.** An upload's receipts expired before its commit, and that was final.

**Fix.** The upload is renewed and the commit sent again.

**Cost.** None.

**Test.** `Departures.AnUploadThatHasExpiredIsMadeAgain`.
