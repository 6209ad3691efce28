# A failed task's moved input had no name if its folder had gone

**Found by** the independent check of [the fix for moved inputs](failed-task-loses-a-moved-input.md).

**Symptom.** After `mv inbox/take out; rmdir inbox; exit 1`, the file was only in the history. And `mv out bak; mv bak out; exit 1` left `bak`
behind, as `echo half > t; mv t out; exit 1` left `t` if that name had existed before.

**Cause.** The old name was asked for in the removed folder, and the error was ignored. Any file that the task had not created counted as an input.

**Fix.** The folders on the old path are noted at the move, and made again with their modes if the file's own has gone. A file that the task has
opened with `O_TRUNC`, or that came from an output, counts as its own work.

**Cost.** Up to two calls for each folder on the path, after such a failure. An input that a task overwrites and then moves onto its output is only
in the history if the task fails.

**Test.** `test_so_it_does_if_its_folders_have_been_removed` and the test after it, in `tests/system/test_moved_outputs.py`.
