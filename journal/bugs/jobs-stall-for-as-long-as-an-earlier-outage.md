# After all servers restarted, jobs stalled for as long as an earlier outage had lasted

**Found by** the outside check, in one run on a loaded machine.

**Symptom.** Twice, after all servers had crashed and come back, no job on one processor could end or commit for 11 s.
Listings of directories that those jobs had claimed timed out.

**Cause.** A job's results wait until a server has shown that the processor's clock did not stop. A server that has just
started can show that only after the longest lease that the processor has ever held. That length was taken from when a
grant was asked for until the *latest* grant ended. So one answer that came late, here after a power cut of 11 s, stood
for a lease of 11 s for the rest of the node's life.

**Fix.** Each grant counts with its own length.

**Cost.** None.

**Test.** `tests/run/clock_check_test.cc`.

**Wrong guesses.** Stale seeds, since the processor had moved, and each of the limits of 10 s. Forty crashes and moves
did not show it, because none followed a long outage.
