# A mapped page was copied over another machine's locked range

**Found by** the independent check of the mount.

**Symptom.** Two machines stored into their own ranges of one page, and one's bytes were lost.

**Cause.** Linux sends whole pages, and all of a page was merged as this machine's edit.

**Fix.** A draft that has been written through a mapping is never merged, so the later writer gets `ESTALE`.

**Cost.** None.

**Test.** `tests/system/test_mount_saves.py`.
