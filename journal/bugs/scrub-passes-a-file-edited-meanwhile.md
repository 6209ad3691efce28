# A scrub passed a file that was edited meanwhile

**Found by** the independent check of the disks in release 0.3.0.

**Symptom.** After a clean scrub, with no file short of copies, swapping one disk lost the files that had been appended to during
the scrub.

**Cause.** The new version borrowed a damaged chunk after the scrub had listed the blobs. Only the old version was reported.

**Fix.** Damage belongs to a place in a volume. One pass over the index reports every blob that has a line there, and counts as
unmended until it ends. No blob is sealed with such a chunk. A hurried scrub also reads the blobs that were sealed meanwhile,
since their lenders may have gone before it reached them.

**Cost.** One pass over the index for each batch of damage.

**Test.** `ColdCopies.AScrubMendsTheVersionsThatAreSavedMeanwhile`. `Sharing.DamageThatHasBeenSeenIsNotPassedOnToTheNextVersion`
required the second version to stay damaged, and now requires it to be mended.
