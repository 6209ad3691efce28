# Moving a link onto its directory's revoked home lost the only name that worked

**Found by** the independent check of the fixes to salvage.

**Symptom.** After `wick mv /shot.new /shot`, where the first was a working link and the second the same directory's
revoked home, no name led to the tree. The status was 0. Release 0.1.0 refused the move.

**Cause.** A link that is moved onto its own directory's home was dropped, and the home kept as it was. Only the object
numbers were compared.

**Fix.** If the link works, the home takes its generation and its rights.

**Cost.** One more look at the directory, in that case only.

**Test.** `test_a_link_that_is_moved_onto_its_revoked_home_mends_it` in `test_salvage_names.py`.
