# A replacement server misses the cluster's retention

**Found by** the independent check of recovery, upgrade and authority in release 0.3.0.

**Symptom.** One server had a longer `retention`. Its replacement joined with another server's ticket, and got the shorter. History was erased once
the first had retired.

**Cause.** A ticket carried its own server's settings whenever they differed from the cluster's. That was meant for an edit with which the server had
not started yet.

**Fix.** It carries them only if they differ from those with which that server runs. `wick join` always asks the cluster too, and takes the safest of
each time.

**Cost.** `wick join` of a server makes one more call.

**Test.** `test_they_are_the_clusters_although_the_tickets_server_has_others` in `tests/system/test_joining.py`.
