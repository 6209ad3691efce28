# `export` succeeded with a backup that was short or unusable

**Found by** the independent check of the operator's tools.

**Symptom.** A sealed tree that was removed during its export gave a third of its files and status 0. A branch deeper
than 2,048 was exported, and then stopped the import.

**Cause.** `not_found` was taken for the end of a directory, and only `import` limited the depth.

**Fix.** A directory that goes is reported. If it is the top, the stream gets no end mark. Both commands pass over what
lies too deep, and exit with 1.

**Cost.** An export of a changing tree exits with 1 more often.

**Test.** `tests/system/test_walks.py`.
