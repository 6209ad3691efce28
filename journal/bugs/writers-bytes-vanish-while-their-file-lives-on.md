# A writer's bytes vanish although its file still has a name

**Found by** a search for other breaches of [the rule for drafts and names](../drafts-and-names.md).

**Symptom.** A mount took an open file for removed in two cases in which it was not. Another machine had given it a second name
during an edit. Or a new draft had been renamed over it, whose writer was then killed. Each `close` succeeded and saved nothing.

**Cause.** The mount unlinked the inode without the servers having ended the file.

**Fix.** The edit is refused and goes into the history, as any edit of a file with two names does. A writer whose file is only due
to be replaced keeps its name.

**Cost.** None.

**Test.** `test_an_edit_is_kept_if_its_file_lives_on_under_a_name_from_another_machine` and
`test_a_log_goes_on_if_the_file_that_was_to_replace_it_is_never_finished` in `tests/system/open_files.py`.
