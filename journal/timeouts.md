# What a timeout covers

**The problem.** The command, and Python's job and segment calls, gave each round trip the whole timeout. On a slow
network `mkdir -p` of a deep path could so take many times its `--timeout`.

| Option | Why not |
| --- | --- |
| One deadline for everything | The default of 30 s would end every large `put` and every `rm -r` of a large tree, half done |
| One deadline whenever `--timeout` is given | `--timeout 30s` would then differ from the default of 30 s, and Python cannot tell the two apart |
| **One deadline for work of bounded length, and one for each step otherwise** | Chosen. `run` and `wait` take the second option, since a job's length is what their caller wants to bound |

Time spent on the caller's own pipes must not count. So a short `cat` reads all before it prints, and a `put` from a
pipe is timed by steps.

**What went wrong.** "Each step" was assumed to mean that a stalled transfer fails after one timeout. A test that froze
the servers under 22 operations at once showed a long `create` taking 8.5 s with a timeout of 4: it waited for its early
chunks, and then sent them again. Failing on those chunks' error cured that one, and a longer `create` then took 8.5 s
instead, because memory freed by the first counted as progress. A draft now adds up all its waits, and starts again
only when the servers take a chunk.
