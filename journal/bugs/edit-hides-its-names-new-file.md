# An unsaved edit hides its name's new file

**Found by** the independent check of the mount in release 0.3.0.

**Symptom.** After another machine had renamed a file and saved a new one, the editor's whole mount still gave the old file at
that name.

**Cause.** A draft answered lookups and listings without a look at the entry.

**Fix.** A lookup compares the two, and passes over a draft that has been overtaken. See [drafts and
names](../drafts-and-names.md).

**Cost.** A lookup of a stored file that is being written needs the node's cache, or a server.

**Test.** `test_a_draft_hides_no_change_of_its_name` and `test_a_draft_shows_again_once_its_file_is_back` in
`tests/system/open_files.py`, on a workstation and in a job.
