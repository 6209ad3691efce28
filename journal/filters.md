# Telling a filter from a background process

[A simpler rule](leftovers-and-input.md) replaced this one in 0.5.0.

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
That missed the C library's own reads, which cannot be wrapped, and those of static programs. So the burden of proof was turned round: one that
inherits a given pipe is a filter, unless it is proved to have taken nothing.

| Proof | Verdict |
| --- | --- |
| The pipe was spent when its program started | Used. Alone, it takes the watchdogs of a `while read` loop for filters |
| `rchar` in `/proc/PID/io` has not risen since, nor has any child's | Used. `setlocale` reads a file, so its bytes are left out. `splice` is not counted, so it is wrapped |
| `stdin` has no buffer yet | It misses `/dev/stdin`, `fdopen` and bare system calls |
| The pipe's time of access | It does not say who read |
| The launcher read on afterwards | The child may have read a part |

The cost is loud. A leftover server that inherited a pipe in use, and has read any file, fails its task after 30 s, as does a static or merely forked one
before which no program saw the pipe spent. A program that is handed the input in its arguments or in a file is a background process like any other.
`echo word | server &` cannot succeed: until it wakes, a server that reads a word and sleeps is the same as a filter that does so and then prints.
