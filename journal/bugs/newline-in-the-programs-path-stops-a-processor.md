# A processor that was not root could not start from a path with a newline

**Found by** reading how the launcher gives up its program.

**Symptom.** The node ended at its start, since it could not replace `/proc/self/exe`.

**Cause.** `/proc/self/maps` writes a newline as `\012`, so the launcher found none of its program's mappings.

**Fix.** It looks for the path as Linux writes it. The table of mounts was unescaped already.

**Cost.** None.

**Test.** `test_a_plain_users_node_runs_jobs_from_a_path_with_a_newline` in `tests/system/test_package.py`.
