# A killed seal left its copy for good

**Found by** a reading of the known issues.

**Symptom.** After SIGKILL, `.sealing-XXXX` stayed, and held its files' space, until somebody removed it.

**Cause.** Nothing told a dead builder's copy from a living one's.

**Fix.** A builder holds a reservation beside its copy. The next builder in that directory removes each copy whose
reservation it can take. The copy stays until then, since removing it at once would need directories that the servers end by
themselves.

**Cost.** Three more calls for each seal. A builder that is stopped for 2 s while another begins fails.

**Test.** `test_a_seal_removes_the_copy_of_a_dead_builder_but_not_of_a_living_one` in `tests/system/test_copies.py`.
`test_a_killed_seal_leaves_nothing` is still expected to fail.
