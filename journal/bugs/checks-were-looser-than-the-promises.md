# Rules of the checks were looser than the promises

**Found by** the independent list of promises.

**Symptom.** `wick verify` excused any `corrupt` read before its final pass. The outside check excused a failed read or save
while any two servers were harmed, even of twelve. One full disk excused every `no_space`, and two excused failed reads and removals.

**Cause.** The first allowed for one copy being damaged while the other is out of reach, but a reader reports that as
`unavailable`. The second did not know which servers held the file.

**Fix.** `wick verify` no longer excuses `corrupt`, whether of a file or of a job's output, nor `no_space` for a read. In the outside check:

- A small save, a destruction or an operation on a tree is excused only if a group has lost its majority.
- A client whose read of a known file fails asks who holds it. Only the loss of both, or of a majority, excuses it.
- Full disks excuse a call only if they are a group's majority, and never a read, a removal or a call to a service.

The product kept these rules on seven servers, under 21 crashes, pauses, partitions, power cuts and full disks.

**Still open.** A job, a large save, or a read of a directory or of a name that keeps changing is still excused by any two harmed
servers, since nothing tells afterwards which files it needed. With the three servers of the short run, any two are a majority.

**Cost.** None.

**Test.** `Rules` and `Seeds/Promises.AreKept` in `tests/cluster`, `Excuses` in `tests/system/test_promises.py`, and `tests/system/test_verify.py`.
