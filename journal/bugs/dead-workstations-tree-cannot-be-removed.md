# A dead workstation's tree could not be removed in time

**Found by** the long outside check, in all three runs for release 0.3.0.

**Symptom.** `rm -r` of a tree that a workstation had been making as it died waited 2 s for each folder, and timed out.

**Cause.** Each folder's free names were reserved, and each reservation was recalled only when the removal reached it. One call removes all of a directory's subdirectories, so it met them in turn.

**Fix.** Once such a claim has gone unanswered, every group recalls the holder's others at once. Each still gets its full 2 s, so a holder that answers loses nothing.

**Wrong guesses.** Sharing the silence within a group [had been tried](../lost-claims.md#a-dead-desks-many-folders). The folders are spread over all the groups.

**Cost.** A workstation that is silent for 4 s, while somebody wants one of its newest folders, loses the free names of the others too. The `close` of an `O_EXCL` file that it opened in its last 0.2 s then fails.

**Test.** `NameReserver.ADeadHoldersTreeIsRemovedAfterTwoWaitsAtMost`.
