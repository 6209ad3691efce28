# Commands that make several changes

**Problem.** A definite error promises that nothing changed. Each call keeps that promise, but a command passed on the error of its
third call as if it were the first.

**Options.**

| Option | Fault |
| --- | --- |
| Undo the earlier changes | The undoing meets the same outage. `user add` did this, and left its account |
| Count the changing calls in the kernel | It misses local files and nodes, counts uploads that change nothing, and Python's threads share a kernel |
| Each operation says when it has changed something | It can be forgotten, so it needs a test that knows nothing of the code |

**Chosen.** The last. `after_change` turns any later definite error into `incomplete`, with what has been done and how to finish, and
`Command::note_change` applies it to the rest of a command. The test has `strace` make a command mute, deaf or dead from its Nth packet
on, or fail its Nth sync, for every N.

A second try must also finish the job. `user add` and `ticket` could not, since the account exists and its secret is given out once.
Taking over any account of the name would end a working login. So a note beside the file records that this very command found the
name free, and may have made the account. Writing the note also shows, before any change, that the file can be written.

**Not done.** A `join` that has used up a processor's ticket needs a new one, and a fleet whose ticket was lost must be expelled by
hand. Both say so.
