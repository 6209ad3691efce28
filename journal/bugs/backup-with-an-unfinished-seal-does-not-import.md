# A backup that held an unfinished seal imported with errors

**Found by** the independent check of the clients.

**Symptom.** The import gave status 1, and passed over hundreds of names.

**Cause.** The archive had the `.sealing-` copy as a plain folder. The import's own sweep removed it while it was being filled.

**Fix.** Such a copy is no part of a tree. `export`, `import` and `seal` leave it out.

**Cost.** None.

**Test.** The first two tests of `tests/system/test_unfinished_seals.py`.
