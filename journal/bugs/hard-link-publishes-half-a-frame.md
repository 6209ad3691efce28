# Another program's hard link published half a frame

**Found by** the independent check of a workstation's use after release 0.3.0.

**Symptom.** `cp -al` beside a running render put the half frame in the good one's place, and the render's next write failed.

**Cause.** A link saved the draft first, whoever asked for it.

**Fix.** As with a rename, only a writer or its descendant means the draft. Anybody else links the published version.

**Wrong guesses.** The independent check of the fix found that an edit in place then lost to the link, that an idle opener made a finished change count as unfinished, and that
removing the first name dropped a rewrite. Only a rewrite is now linked in that way, and it goes into the history if its name is removed.

**Cost.** Such a link to a new file or an edit that is still being written gets `EACCES`.

**Test.** `test_so_has_a_hard_link` and the three after it, in `tests/system/open_files.py`.
