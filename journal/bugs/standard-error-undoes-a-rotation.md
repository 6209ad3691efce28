# A `> log 2>&1` undid another machine's rotation

**Found by** the independent check of real programs.

**Symptom.** After another machine had moved or emptied such a log, it came back with all its lines. That machine's appends were erased too.

**Cause.** Every write through a descriptor that had once emptied the file made the draft replace other versions, even after its first save.

**Fix.** Once a log has been published, a write at its end is an append.

**Cost.** Two machines that both write one name with `2>` now mix their later lines.

**Test.** `test_it_undoes_no_rotation_and_no_append` in `tests/system/open_files.py`, on a workstation and in a job.
