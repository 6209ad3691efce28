# A dotted key of 200,000 parts is a segmentation fault

**Found by** the outside check of release 0.1.0.

**Symptom.** Every command crashed on such a `wick.toml`.

**Cause.** toml++ recurses for each part of a key and for each bracket.

**Fix.** Both are counted before the parser runs, and more than 16 are refused with the line.

**Cost.** None.

**Test.** `test_move_in.py` gives such keys, tables and arrays.
