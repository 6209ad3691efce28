# Python did what `rm`, `mv` and `ln` refuse

**Found by** the independent check of the operator's tools.

**Symptom.** `remove_tree("/p/d/..")` removed `/p`, `unlink("/f/")` removed the file, and `rename` and `link` replaced a link to a
directory that has names.

**Cause.** The guards were in the command's own source.

**Fix.** Both now use `src/client/connect/name_guards.h`.

**Cost.** A lookup for each `rename`, and for each `link` of what is not a directory, unless `if_version` is 0.

**Test.** `test_python_refuses_what_rm_mv_and_ln_do` in `tests/system/test_names.py`.
