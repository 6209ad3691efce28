# A warm compile on the mount

With the standard headers on the mount, a warm compile took 12% longer than on a local disk, and 7% longer in a job. The
targets are 10% and 3%.

**The first problem was the measure.** On a quiet virtual machine the same local compile varied by 30% from one run to
the next, nearly all of it in the compiler's own user time. So the benchmark sets each compile against the local ones
just before and after it, and also reports the *waits*: wall time less user time, which varies far less.

**In a job**, `strace -c` still counted 3,229 `readlink` calls. GCC calls `realpath` on every place where a header might
be, and the preloaded library answered only for those that exist. It now answers for the others too.

**On a workstation** there is no library, and the compile makes 461 lookups and 248 opens. Linux may keep a name for
only half a lease, so the next compile asks for each again.

| Design | Waits added, ordinary and sealed (medians of ten) |
| --- | --- |
| The mount sleeps after 250 µs with no request (kept) | 4.9%, 6.4% |
| It stays awake for 2 ms while half the cores are idle ([patch](mount-compile-awake.patch)) | 6.0%, 6.2% |

Staying awake was expected to halve those waits, since a polled round trip alone takes 21 µs against 76. It gained
nothing that could be measured, here or for `cp -r`, and it costs a core.

Longer timeouts for a sealed tree were not built. Its names never change, but its capability can be revoked, and a
paused mount could not take them back from Linux.
