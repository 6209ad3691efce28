# A recovery dropped a symlink that had moved long ago, and brought back forgotten links

**Found by** the independent check of the servers, and by reading the salvage.

**Symptom.** A symlink whose move was taken back vanished if the move was older than the retention. A link that had been moved, removed and forgotten came back
in `/lost+found`, with its capability, even after a recovery that lost nothing.

**Cause.** The copy in the symlink's old group lasted for the retention, whatever became of the entry.

**Fix.** The copy lasts exactly as long as the entry. The entry carries the copy's id, and every group erases its copy just before the entry's history ends. A
link that is moved onto its home now goes into the history, like any entry that ends.

**Wrong guesses.** A group that goes back to before that erasure has its copy again. To tell this from a lost move, the copy first recorded how many numbers the
receiving group had skipped. That showed nothing, since every group skips in a recovery. So such a link gets a spare name, as a file does whose group has
forgotten its removal.

A restored entry first counted as new, so its copy ended with the history of its removal, and a second check lost 7 of 36 such symlinks. It now takes the id over from that history.

**Cost.** One record for each group that a live symlink or link has left, and one call to each group for each page of history that has such an entry. A move
from before protocol 5 has no copy.

**Test.** `ASymlinkIsShelteredHoweverOldItsMoveIs` and `ALinkThatWasForgottenStaysAway`, in `tests/directory/half_lost_moves_test.cc`.
