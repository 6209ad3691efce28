# Edits in place stall for 0.3 s while the same mount reads the file

**Found by** the independent check of the fixes to the mount.

**Symptom.** About one edit in 25 takes 300 to 325 ms, against a median of 5 ms. That gave 117 to 188 edits in 3 s,
where 0.1.0 made 581 to 662. Nothing is lost.

**Cause.** Not found. The even length suggests a timer.

**Open.** No fix has been tried.

**Cost.** None.

**Test.** None.
