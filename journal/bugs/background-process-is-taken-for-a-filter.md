# A background process that had only inherited a spent pipe failed its job

**Found by** the independent check of [the fix for slow filters](slow-filter-is-cut-with-status-0.md).

**Symptom.** A watchdog in a `while read` loop, or a daemon that a recipe of `make -j` started, failed the task after 30 s. A busy one
kept it going for ever.

**Cause.** Every orphan with a spent input counted as a filter, even for a pipe that was not its standard input.

**Partly fixed.** One with nothing left to read is no filter if it has a session of its own, or ignores the keyboard's signals as after
`&`. Nor is a lone `sleep`. Only the standard input and named pipes count. A busy filter is given up after 10 minutes without input.

Two cases hold exactly what their opposites do. A helper with no such mark, as from a program that was piped into Python, looks like a filter
that has read everything, and fails the task. A filter that has read everything and has inherited the mark from its script looks like a
background process, and is killed as one.

**Cost.** That second case.

**Test.** `tests/system/test_run_in_place.py`, with an expected failure for each of the two.
