# Two wrong answers after a cut

Both were found by reading the recall of a claim, and both need a holder that is silent for 2 s.

**A file was dropped, and reported as saved.** An isolated job's pending version lapses at a revocation, so that the job can name it later.
But the recall that caused the revocation then released what was left of its own claim. The job took the missing version for one that a
later change had replaced. The test had recalled another claim of the same holder. A recall now leaves a lapsed claim alone.

**Two machines both had one lock.** One made `index.lock` with `O_EXCL` and was cut off. Another took the name, did its work and removed it.
The first one's `close` then succeeded, since the name was free, and its rename undid the other's work.

| Option | Verdict |
| --- | --- |
| Refuse every save whose reservation was revoked | A job's reservation is revoked by a mere listing, so a short cut would fail renders |
| Let the reservation lapse, and end it when another reserves or changes the name | Chosen. The save is refused only if the name may have been used |

A name that was given out under the reservation of a whole directory could also get its own after that had been lost. It is now refused.

**Later.** The outside check found that the last close of an empty exclusive file succeeded after its name had been lost, if another descriptor had been closed
earlier. Such a close now saves the file again, once 2 s have passed.
