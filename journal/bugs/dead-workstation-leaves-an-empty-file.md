# A workstation that died as a render began left an empty frame

**Found by** comparing the manual's exceptions with the promises.

**Symptom.** A parent opened the frame for its child and closed its own copy. If the workstation died in the next 0.1 s, the empty file replaced the
good one.

**Cause.** The pending version was made to lapse only once the mount had found the file still open, and at the close it looked only at the closer.

**Fix.** Before an empty file's version is saved over another, the mount looks at its writers and up to 64 of the closer's descendants. If one has the file
open, the version lapses from the start.

**Cost.** A search in `/proc` when an existing file is closed empty.

**Test.** `test_an_empty_file_whose_writer_has_not_begun_replaces_nothing` in `tests/system/test_silent_writers.py`, which no longer waits for the lapse.
