# After giving up on servers, renames between groups are half done

**Found by** the independent check of the core.

**Symptom.** Some groups went back in time and others did not. Old files that had been moved between them had both names or neither, and
`wick fsck` found nothing. Removing one of two names reclaimed the file under the other.

**Cause.** A rename takes the entry and its reference from one group's log to another's, and leaves no history. Only one half was lost.

**Fix.** A file with two names is now [kept as long as either](giving-up-loses-later-links.md). `wick fsck` lists each file that counts a
name but has none, even in history, with a capability by which to link or destroy it. It only reads, apart from recording the doubt.

**Still open.** The name itself does not come back. One group has forgotten it and the other has erased it, so only keeping a record of
every rename for an unknown time could tell where the file belongs. A directory that has lost both names is reported, but not given back.

**Cost.** `wick fsck` keeps eight bytes for each file, and after a loss it reads the name space again.

**Test.** `test_fsck_gives_back_the_files_that_have_lost_both_names` in `tests/system/test_giving_up.py`, beside one that is expected to fail.
