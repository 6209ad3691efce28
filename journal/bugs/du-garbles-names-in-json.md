# `wick du --json` gave names in their form for a terminal

**Found by** the independent check of the operator's tools.

**Symptom.** A name with a backslash, a control character or a byte that is not UTF-8 came out as one that does not
exist.

**Cause.** The name was escaped for a terminal before it was escaped for JSON.

**Fix.** It is escaped only for JSON.

**Cost.** None.

**Test.** `test_du_gives_names_as_they_are_in_json` in `tests/system/test_move_in.py`.
