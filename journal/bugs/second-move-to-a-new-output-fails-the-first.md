# Of two tasks that moved a file to one new output, the first failed

**Found by** comparing with release 0.1.0, where both succeeded.

**Symptom.** Two tasks each ran `mv tmp out` on a declared output that did not exist. The one that moved first and ended last failed with
"exists already".

**Cause.** `mv` first tries a rename that replaces nothing, which reserves the name. The moved file still counted as only appended to,
so its save also required the name to be absent, long after the other task had rightly replaced it.

**Fix.** A file that is moved to an output in that way counts as truncated, as one made with `O_EXCL` does. The second task's
`mv` also failed now and then, since it was told that a name exists which it then did not find. It now gets `EINVAL`, and falls back
to a plain rename.

**Cost.** `mv -n` falls back too, so it does not see another task's output that has not appeared yet.

**Test.** `test_two_tasks_move_a_file_to_one_new_output` in `tests/system/test_shared_outputs.py`.
