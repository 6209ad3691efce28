# Two rules of the checks were looser than the promises

**Found by** the independent list of promises.

**Symptom.** `wick verify` excused any `corrupt` read before its final pass. The outside check excuses a failed read or save
while any two servers are harmed, even of twelve.

**Cause.** The first allowed for one copy being damaged while the other is out of reach, but a reader reports that as
`unavailable`. The second does not know which servers held the file.

**Fix.** `wick verify` no longer excuses `corrupt`. The second rule is unchanged: the record would need each call's holders,
which a failed call does not give. With the three to five servers of the short run, it excuses little more than it should.

**Cost.** None.

**Test.** `Seeds/Promises.AreKept` and `tests/system/test_verify.py`.
