# An update that follows a stamp undoes a declared output

**Found by** the review of the limits and known issues of release 0.3.0.

**Symptom.** A task wrote its output and a stamp. A script saw the stamp, read the old version, and saved its update after the task's end. The task's write was gone, and both had status 0.

**Cause.** Only locks in the name space were known to pass a turn.

**Fix.** Mounts hear of every intent on an old version, and note the process groups that read it. Such a group's overwrite of a later version gets `EIO`, once. A job that can signal outside the name space takes its intent at each close. Still open: a writer that only tested for the output or found it missing, one that removes it first, and one in another script or outside a mount. A poll for the output makes the same lookups as such a test.

**Wrong guesses.** Counting every read by the group for good also refused a later `make` that rebuilt the file. A read now counts only while the script that ran the reader lives.

**Cost.** The name is not cached between the write and the commit. A script that views the old version and later means to overwrite the new one fails once.

**Test.** `tests/system/test_output_turns.py`
