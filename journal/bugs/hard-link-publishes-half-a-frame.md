# Another program's hard link published half a frame

**Found by** the independent check of a workstation's use after release 0.3.0.

**Symptom.** `cp -al` beside a running render put the half frame in the good one's place, and the render's next write failed.

**Cause.** A link saved the draft first, whoever asked for it.

**Fix.** As with a rename, only a writer or its descendant means the draft. Anybody else links the published version.

**Cost.** Such a link to a new file that is still being written gets `EACCES`.

**Test.** `test_so_has_a_hard_link` in `tests/system/open_files.py`.
