# A backup parted hard links in silence

**Found by** the independent check of the commands and clients in release 0.3.0.

**Symptom.** Twenty names of one file came back from `export` and `import` as twenty files.

**Cause.** `export` wrote every name in full, and `import` could only share the bytes.

**Fix.** `export` writes later names as hard links, and `import` makes real ones. Into or out of a sealed or linked tree it
still only shares the bytes, and says so.

**Cost.** `export` remembers one path for each file that has hard links. An imported hard link cannot be written in place,
like any other.

**Test.** `test_a_backup_keeps_hard_links` in `tests/system/test_copies.py`.
