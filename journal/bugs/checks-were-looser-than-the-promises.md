# Two rules of the checks were looser than the promises

**Found by** the independent list of promises.

**Symptom.** `wick verify` excused any `corrupt` read before its final pass. The outside check excuses a failed read or save
while any two servers are harmed, even of twelve.

**Cause.** The first allowed for one copy being damaged while the other is out of reach, but a reader reports that as
`unavailable`. The second does not know which servers held the file.

**Fix.** `wick verify` no longer excuses `corrupt`, whether of a file or of a job's output, nor `no_space` for a read. The outside check
excuses the creation of a file of up to 2 MiB, and a destruction, only if a group has lost its majority.

**Still open.** Its other calls that touch bytes are excused by any two harmed servers. The record would need each call's holders, which a
failed call does not give, and copies move. With the three servers of the short run, any two are a majority, so nothing more is excused.

**Cost.** None.

**Test.** `Rules` and `Seeds/Promises.AreKept` in `tests/cluster`, `tests/system/test_promises.py` and `tests/system/test_verify.py`.
