# A retry that trusts its stamp succeeds without the lines that were dropped

**Found by** the review of the limits and known issues of release 0.3.0.

**Symptom.** An attempt appends to a declared log, leaves a stamp and fails. Its retry skips that step, appends other lines, and succeeds. Only its report says what the log may lack.

**Cause.** The lines are dropped but the stamp stays, and the mark on the log says neither which lines nor which stamp.

**Fix.** None yet. These were weighed by argument, and none was built.

| Option | Why not |
| --- | --- |
| Fail every retry that finds its command's mark | No render with a declared log could be retried |
| Fail one that changes no other name, unless its lines are the same | `mkdir -p out; render >> log 2>&1` fails after one error message |
| Put the dropped lines first | A table that a retry makes afresh gets its rows twice, in silence |
| Keep the changed paths and a digest of the lines in the mark. Fail a retry whose lines differ, and which has read such a path, or has looked at one and left it | This seems right. It needs a new field in the directory's commands, with a gate |

**Test.** `test_a_retry_that_trusts_its_stamp_has_all_its_lines_or_fails` in `tests/system/test_output_turns.py`, which is expected to fail.
