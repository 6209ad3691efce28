# A torn sector takes acknowledged changes or files with it

**Found by** the outside check of release 0.1.0, which emulated the tear.

**Symptom.** After a power cut that left noise in the 4 KiB sector being written, the last few acknowledged names were
missing, or the file that was saved last had no good copy.

**Cause.** The log's frames were aligned to 512 bytes and a volume's records not at all, so each append wrote again the
sector that held the end of the one before.

**Fix.** Both now fill every write up to the end of its sector. The log's reader also takes the closer frames of 0.1.0.
The compactor credits each write with a sector, or it would move a volume of small files over and over.

**Cost.** About 2 KiB for each sync of a volume, so a small file that is saved alone takes 4 KiB on each holder. Under
small commits the log turns, and the store is flushed, up to eight times as often.

**Test.** `LogOnDisk.ATornSectorTakesNoEarlierFrame` in `tests/replica`, and
`Copies.NoWriteTouchesASectorThatHoldsAnEarlierFile` in `tests/file`.
