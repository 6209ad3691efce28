# Saves and copies flood a slow link

**Found by** an outside test of slow links.

**How it showed.** With 50 Mbit/s and a queue of 500 ms into each server, a few dozen saves used half of the links and made 81 new leaders. With a queue of 5 ms, writers sent each byte over 20 times.
A server that caught up through 20 Mbit/s was sent its files three times.

**Cause.** Turns began only at 16 channels, and copies took none. A relay had 400 ms, a fetch 10 s and a leader's request 15 s, however well they were going.

**Fix.** A server sees that its way in is slow, and then gives turns to every near sender, and to the sources of its copies. Those deadlines follow progress. Third copies yield.
[The design](../slow-ways-in.md) has the figures, and what is left.

**Cost.** On a link that counts as slow, a request of over 36 KiB waits one round trip. A near writer with a slow link of its own makes its holders count theirs as slow, until they next carry 3.5 MB in 200 ms.
Third copies come later while saves fill the links.

**Tests.** `tests/file/slow_ways_in_test.cc`, and the two tests of slow links in `tests/kernel/intake_test.cc`.
