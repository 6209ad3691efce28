# `import` cut sparse files short

**Found by** the outside check of release 0.1.0.

**Symptom.** A file that ended in a hole, after data that ended on a multiple of 1 MiB, lost the hole.

**Cause.** A read of no bytes was taken for the end of the file.

**Fix.** The draft gets the size in the header, and blocks are written at their offsets.

**Cost.** None.

**Test.** `test_sparse_files_keep_their_bytes_and_their_holes` in `tests/system/test_move_in.py`.
