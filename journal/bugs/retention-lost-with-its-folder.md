# A tree's retention was lost with its folder

**Found by** an outside test of shows, quotas and backups, before their release.

**Symptom.** After `rm -r` of a tree with a long retention, nothing could be restored or forgotten once the shorter retention above it had passed.

**Cause.** The removed folder's home is in its parent's history, and expired with that.

**Fix.** Before a removed directory or its home expires, the sweeper asks every group for its removed trees that have a retention, and spares the way to each for as long.

**Cost.** A sweep that meets a removed directory makes one call to each name group, and keeps that record while a group is down.

**Test.** `Quotas.ARemovedTreeCanBeReachedForAsLongAsItsOwnRetention`.
