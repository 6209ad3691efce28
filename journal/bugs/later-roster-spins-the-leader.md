# A given-up server that returned put the locate leader into an endless loop

**Found by** the independent check of the core, which switched a lost server on again.

**Symptom.** The survivor that led `locate` used a whole core and answered nothing, so most groups had no leader until
it was restarted.

**Cause.** The returning server announced a later roster. The duty that founds groups then found its wait already over
and its query ready, so it never let the thread run that stores the roster.

**Fix.** The duty pauses while the stored roster is behind the known one.

**Cost.** None.

**Test.** `test_a_lost_server_that_returns_with_a_later_roster_stops_nobody` in `test_giving_up.py`.
