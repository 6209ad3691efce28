**First fix.** One with nothing left to read was no filter if it had a session of its own, ignored the keyboard's signals as after `&`, or was
a lone `sleep`. That still failed a helper with no such mark, and cut off a filter that had inherited the mark, with status 0.

**Fix.** [A filter is the process that was given the pipe](../filters.md).

**Test.** `tests/system/test_filters.py` and `test_run_in_place.py`.
