# Removing a user, and versions that never repeat

## Removal

`wick user remove` revoked `/users/NAME` and the passes. A check from outside showed that this missed a home that had
been moved, and every capability that the user had noted. None of the options below was measured.

| Option | Verdict |
| --- | --- |
| Revoke all that the user could reach | Unbounded, and it ends everyone else's links too |
| Ask the locate group for a verdict on every caller | Every lookup would depend on that group |
| A pass in each request message | Any new call could forget it, and a processor's caches serve many users at once |
| **The session shows one pass in the kernel's envelope, and each group stores the removed accounts** | Chosen. It costs 45 bytes and one keyed hash for each call |

A processor shows its own pass, so a removed user's jobs are stopped by the run service, and their changes by the account
that each one names. The first design sent the pass to every port, which would have handed it to anyone who runs a
service. Ports outside the cluster map then got one restricted to `r`. That was still a bearer token: a removed user whose
service had been shown a colleague's could present it to a processor or another service. Each port now gets a pass that is
derived from its own name, which costs the caller two short hashes and no call.

## Versions

Each directory counted its own changes, and passed the count to its parent when it was removed. A rename cannot do that,
since the highest version in a tree is unknown without asking all twelve groups. Asking them would make a rename or
`mkdir` depend on every group. So a version is now a group's tick and its number, which cannot repeat, and the ticks
follow the clock, which orders them across groups. The price is versions of 14 digits.

That left the order resting on the wall clock: with the servers' clocks set back a day, a path that was made again had lower
versions in three of the four ways in which its tree can go. Asking every group at the rename would miss changes that race
with it, and would slow the common rename of a finished folder. So the rename only marks the name in its parent, and the rare
`mkdir` of a marked name asks.
