# Telling a filter from a background process

**The problem.** When a command exits, its `tee` or `xz` must be waited for, and its server must not. Once a filter has read all its input,
it holds exactly what a helper holds that has inherited a spent pipe. The keeper guessed from signal masks, sessions and the name `sleep`,
and was wrong both ways: it cut output with status 0, and it failed good tasks after 30 s.

**The rule.** The two differ in their past. A filter was the first to have its pipe as standard input. The preloaded library records that, and
the keeper waits for an orphan unless the records show that it was never first. So every gap in the records costs time or gives an error.

**Where to keep the records.** None of the losers was built.

| Place | Why not |
| --- | --- |
| `F_SETOWN` on the pipe | It reads as 0 once the owner has gone, which is the case that matters |
| An open file description's lock, which `fdinfo` shows | A writer that locks its whole output would wait for it for ever |
| A table in a file, by pipe or by process | A collision can evict a filter's record and leave a later one, which then cuts it off |
| seccomp's notices | They make `dup2` fail with `EINTR` |
| **A symlink for each pipe** | Chosen: one call, which only the first wins. A full folder refuses all later records, which is the safe side |

**Recording at the start of each program** replaces wrappers for `posix_spawn`, its file actions and `popen`, and also covers a parent that is
static. It costs four short system calls for each `exec` whose input is a pipe, and two for each `pipe`.

**A pipe that a process has made itself is not given.** Shells use pipes for here-documents, so `python3 - <<EOF &` would otherwise be a filter.
That the pipe has no writer at the `dup2` looked like a simpler sign, but a quick command can exit before its filter gets that far.

**What it costs.** `echo word | server &` holds and has done exactly what `render | xz > out &` has. Both are now waited for, so the first fails
its task after 30 s unless the script ends it. Keeping it a background process, by whether the writer was started first, would cut off the `xz`.
A watchdog's `sleep` that has inherited a pipe with unread input is waited for too.

**A launcher's child.** The independent check found that `echo x | launcher` lost its output with status 0 when the launcher left the pipe to a
child and exited. That child had only inherited the pipe. So the library also records who reads its standard input, and that one's parent.
Counting every child that started before the pipe was spent would need no wrapper of `read`, but it takes the watchdogs of a `while read` loop for filters.
The C library's own reads cannot be wrapped, so such a child that reads only through `stdio` is a background process once it has read everything.
