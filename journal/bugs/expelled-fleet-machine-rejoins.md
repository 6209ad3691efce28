# An expelled machine of a fleet joins again at its next boot

**Found by** reading the project's own known issues and limits.

**Symptom.** It was then given users' capabilities again.

**Cause.** Expelling only freed its name.

**Fix.** The fleet refuses that name from then on.

**Wrong guesses.** Banning the address too would shut out whichever machine DHCP gave it to next.

**Cost.** The name needs another ticket to return. Whoever controls the machine has the image's ticket, and can take another name, so only expelling
the fleet stops a thief. A key for each machine needs somewhere to keep it, which these have not.

**Test.** `tests/run/fleets_test.cc`.
