# An update that follows a stamp undoes a declared output

**Found by** the review of the limits and known issues of release 0.3.0.

**Symptom.** A task wrote its output and a stamp. A script saw the stamp, read the old version, and saved its update after the task's end. The task's write was gone, and both had status 0.

**Cause.** Only locks in the name space were known to pass a turn.

**Open.** A fix was built and undone. Mounts heard of every intent on an old version, and noted the process groups that read it. Such a group's overwrite of a later version got `EIO`, once.

Counting a read for good refused a later `make`, so it counted only while the reader's script lived. An independent check then showed that a `grep -r` beside a running task failed that
script's unrelated `cp`. With `{ ...; } > f` the script even ended with status 0, and without its bytes. A search and an update make the same calls, and searches are far more common.

**Test.** `tests/system/test_output_turns.py` has the expected failures, and guards the search.
