# Many small files through the mount

Copying 2,000 small files in with `cp -r` took 10.4 s on a busy machine, and `rm -r` 6.8 s, against 0.45 and 0.05 s for
`wick put -r` and `wick rm -r`. Both were put down to waiting for one commit after another.

Seconds on a quiet 32-core virtual machine at 2% loss, two runs each:

| Design | `cp -r` | `rm -r` |
| --- | --- | --- |
| Before | 3.6, 3.8 | 6.3, 6.3 |
| No lease waited out by `rmdir`, and no thread started by `close` (kept) | 3.1, 3.1 | 1.9, 1.9 |
| The same, but `close` does not wait for the commit ([patch](mount-small-files-behind.patch)) | 0.8, 0.8 | |
| `wick put -r` | 0.2, 0.2 | |

**The wrong guess.** Most of `rm -r` was not commits. `strace -T` showed 200 to 400 ms in each of its 16 `rmdir` calls.
Removing a directory outdates every name that Linux has from it; dropping them needs the lock that `rmdir` holds, so the
mount waited out the lease. Those were names that Linux had just removed itself, and the mount now strikes them off. If
others are left, it answers ESTALE and drops them during the lookup that follows.

**What is left** is the least that Linux allows. A file costs four FUSE round trips (lookup, create, write, flush) and
one commit, which carries its bytes and its name; [reserving the name](exclusive-creates.md) needs none. A removal costs
one commit. Neither `cp` nor `rm` shows its next file before the last call returns, so there is nothing to batch.

**Why the fast design lost.** Reserving a new directory whole would let `close` return at once, and other machines'
lookups could wait for the mount to catch up. The patch leaves that waiting out, so it is the most that the design could
give. But a workstation has no disk: if it crashes or is cut off, files whose `close` succeeded never appear, and no
program is told. That breaks promise 3. A tree that must go in quickly has `wick put -r`.
