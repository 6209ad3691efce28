# A retry that moved the old output aside and back succeeded with it

**Found by** the independent check of jobs, as a lead.

**Symptom.** `mv out bak; if [ -e stamp ]; then mv bak out; ...` succeeded at its retry, and cleared the outdated mark.

**Cause.** In a task that declares the output, a move makes a new draft, which counted as written afresh.

**Fix.** Before the move away, which sets the task's own mark, the mount asks whether that version is outdated. The task fails if the same file ends up there, unless it has written that name meanwhile. An independent check showed that builds do so, to keep the time of a file that has not changed.

**Cost.** One lookup when a task first renames an old output.

**Test.** `test_so_it_does_if_a_retry_moves_it_aside_and_back` in `tests/system/test_lost_attempts.py`.
