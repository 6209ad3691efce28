# Modes, hard links, sealed trees and reservations did not come back

**Found by** an outside test of the ways to get data back.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A rollback left the top's own mode | Only its parent has that | The servers read it when they take a snapshot, and the rollback sets it. A snapshot of 0.5.0 may have a wrong one, and is not trusted |
| A job's hard links came back, and were exported, as two files | Each name is an object of its own | A file is its serial and link set |
| An export stored the bytes again for each hard link that a guest had moved | Those are written last, and were not noted | They are |
| A file's names had two modes | The rollback set it at one | That name comes back as a file of its own |
| `--to` lacked a sealed tree that had been removed | Nothing could list its top | Whoever could restore it can |
| A reserved folder that was made anew was open to artists | Nothing reserved it | The rollback does |
| `export .` inside a snapshot was sealed, and another's snapshot had dead links with no word | The dot had no name. A link with no rights was written | The path is used. The link is named |
| A forgotten save could be restored under its earlier name | Nothing looked at the name that it had gone to | That must still have it |
| The writer's mount kept a folder's later time | The servers' time had gone forth and back unseen | A save ends the mount's own time |
| Thousands of snapshots and a deep tree unseated leaders | The releaser yielded after 16 directories, whatever they cost | It yields by its steps |

**Cost.** Taking a snapshot searches the top's parent.

**Test.** `tests/system/test_snapshots.py`, and `remaking_test.cc` and `remaking_model_test.cc` in `tests/directory`. The last row has only been checked by hand.
