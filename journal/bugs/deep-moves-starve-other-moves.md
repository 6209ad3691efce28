# Moves into a deep tree starved everybody's moves of directories

**Found by** the independent check under stress.

**Symptom.** While one user moved 200 directories to a depth of 2,000, another's move took 30 s or failed.

**Cause.** Each move climbed to the root, a call for each ancestor, while it held the cluster's one lock.

**Fix.** The leader climbs before it takes the lock and remembers the parents. Under the lock it has all groups confirm
them at once. A group's moves queue among themselves, and a move to a depth beyond 4,096 is refused. The other user's
two moves now take 0.2 s.

**Cost.** A leader remembers up to 65,536 parents.

**Test.** `tests/directory/stalls_test.cc`.
