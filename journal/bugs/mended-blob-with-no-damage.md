# Servers logged "mended blob" with no damage

**Found by** the outside check's logs.

**Symptom.** One such line came every few seconds under load, and each wrote the file's root again.

**Cause.** Probably this, which has not been staged: a read reached a holder just before a small file did, and reported it as damaged. By the time that the report was taken up, the file had come.

**Fix.** A read reports a blob only if it fails again once the blob is known to be sealed.

**Cost.** A second read of a damaged chunk.

**Test.** `Reading.AFileThatIsReadAsItArrivesIsNotTakenForDamaged`, but it passes without the fix too.
