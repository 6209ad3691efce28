# An import passed over a hard link whose first name lies behind a link

**Found by** the independent check of the fixes to import.

**Symptom.** The file was reported and not restored, and the status was 1. Release 0.1.0 restored it, by writing through
the link. `wick export` writes no hard links.

**Cause.** Only a hash was kept of what lies behind a link, so the hard link had no bytes.

**Fix.** A file that is only compared also goes into a nameless local file, unless the stored one has its size and time.
A hard link whose first name is missing or different is saved from there. A draft would not do, since it takes space on
the servers for every such file.

**Cost.** One more lookup for each file that is only compared, and up to half of the free space in `$TMPDIR`. Beyond that
space, or if only the bytes differ, the hard link is still reported and passed over.

**Wrong guess.** Comparing only whole seconds missed an edit in the same second, although the archive had the exact time.

**Test.** `test_a_hard_link_whose_first_name_is_behind_a_link_is_restored` and the two after it in
`tests/system/test_backup.py`.
