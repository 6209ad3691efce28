# `make` called a movie up to date although it lacked a new frame

**Found by** the independent check of a workstation's use after release 0.3.0.

**Symptom.** A new declared output, or a new file that was closed late, appeared with a time before that of a movie which had been built without it.
And a movie that was a declared output got a later time than a frame that was added after its build.

**Cause.** [The fix for old times](new-version-bears-an-old-time.md) covered only names that existed, and knew only the sources that a task had
opened.

**Fix.** New outputs are watched as old ones are. A new file gets the time of its close, unless it was written in the last 0.5 s: git notes a file's
time before it closes it. In a folder that a task has listed, a new file with the ending of one of its sources there counts as an edited source.
Counting every new name would undo the first fix for any Python task, which lists its own folder.

**Wrong guesses.** At first the save counted towards those 0.5 s, so git took its own checkout for modified after a stall.

**Cost.** A task waits for a commit when it first writes a new output too, and the first listing of that folder asks its processor, which takes 2 s if
that has died.

**Test.** `tests/system/test_mount_new_frames.py`.
