# Scratch clusters left their witnesses in memory

**Found by** looking at `/dev/shm` after the tests had run.

**Symptom.** It had hundreds of files `wick-witness-*`. Each `wick verify` added one for each of its servers.

**Cause.** The file of a deleted folder goes only when a server starts an hour later.

**Fix.** `wick verify` and the tests' fixture remove their servers' files along with the folder. No other command deletes a cluster.

**Cost.** None.

**Test.** `tests/system/test_verify.py`.
