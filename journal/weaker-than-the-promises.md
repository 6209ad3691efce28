# Where the manual was weaker than the five promises

An independent reading of 0.3.0's manual listed the places where it promised less than Wick set out to. Each is settled here in one of three ways: the code
changed, the case is an open bug in the README, or the words were right. Adding an exception to a promise was not an option.

| The manual said | Verdict | Why |
| --- | --- | --- |
| The promises hold "on default settings" | The words went | No setting weakens one |
| A mount gives `EIO` both for a failure and for an unknown outcome | The code changed | It gives `ETIMEDOUT` for the second |
| A paused or starved thread can show an old name | The code changed | [Linux keeps no names](names-in-linux.md) |
| Two members whose states differ both go on | The code changed | The group stops |
| A drain can leave a large service down | The code changed | Its new place is reserved first |
| Moves are timed only while no other fault holds | The check changed | They are also timed with a server away, under loss |
| A job in a restored copy runs again | The code changed | A recovery pauses the queue's jobs. A snapshot that needs no recovery is an open bug |
| Callers hang if a mount and `last-answers` are killed together | Open | |
| A workstation's `sync` does not wait, nor `munmap` before Linux 6.16 | Open | |
| Old names after a pause that no clock shows; `..` after a move; listings that lack running tasks' outputs | Open | `..` now fails loudly |
| Servers on snapshots serve old names | Open | [Copies of files now wait](copies-and-breaks.md) |
| A majority stalls after a power cut, bad sectors or a visit to a copy; `mkdir` may need every group | Open | |
| Over 5 s after most servers restart; a new seed after all servers move | Open | |
| `incomplete` and `handler_failed` have status 1, though something ran | The code changed | A definite error is one whose outcome is known, and both say that something ran. The independent check of these verdicts found that [walks gave `incomplete` for unknown outcomes too](bugs/walk-calls-an-unknown-outcome-incomplete.md) |
| An `idempotent` or `read_only` operation may run twice | Right | The default is at most once. Only a service's author can declare that a second run equals none |
| A pre-empted task runs again | Right | A task is no call. The call that submitted it ran once, and the first attempt can change nothing once the second starts |
| In an isolated job, `close` returns before the save | Right | Nothing leaves the job before its saves are done, and it fails if one does. The rule `steps` checks that |
| A path can show a lower version once a tree is moved into place | Right | A version belongs to a name in one directory. The move gave the ancestor's name a higher one, and the path now leads to another directory |
| Removing a user and expelling a node need every group | Right | They change every group, and success must mean that none admits the user. They fail loudly, and a second try finishes |
| Servers with a round trip near 0.2 s answer nothing | Right | Wick is for one site, and the failure is loud. The independent check of the tests found that 0.3.0 works at 200 ms, and fails and recovers at 250 |
| A recovery may lose acknowledged changes | Right | It is the operator's choice once a majority's disks are gone, and it first says what may be lost |
| A Python handler must check rights itself | Right | Wick rejects forged and altered capabilities before the handler. Only the service knows what its operations need |
| A forged port gives `unavailable` | Right | That is a rejection. An unknown port cannot be told from a service that is moving |
| Calls cost milliseconds, and 90 TB is arithmetic | Right | These are aims, and [the figures](../docs/performance.md) say that they are missed |
| The kernel is a library, and a capability needs a login | Right | Wick runs on Linux, and the login is what lets a user be removed |
