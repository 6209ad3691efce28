# A killed `seal` left its unfinished copy

**Found by** the outside check of release 0.1.0.

**Symptom.** A directory `.sealing-XXXX` stayed beside the new name.

**Cause.** Only an error removed it.

**Fix.** SIGINT, SIGTERM and SIGHUP stop the copying and remove it, and so they do in an `import`.
After SIGKILL or a crash it still stays: no server
can tell an abandoned copy from one whose builder is slow, and removing that would be worse.

**Cost.** None.

**Test.** `tests/system/test_walks.py`, which also has the expected failure for SIGKILL.
