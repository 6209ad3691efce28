# A backup rounds a time in the last second of 1969

**Found by** reading the project's own records.

**Symptom.** -0.5 came back as -1.

**Cause.** libarchive cannot write a negative time whose whole part is 0.

**Fix.** `export` adds the exact time as an attribute, which `import` reads. Other programs still see -1, and libarchive reads their -0.5 as 0.5.

**Cost.** None.

**Test.** `test_a_backup_keeps_every_time`.
