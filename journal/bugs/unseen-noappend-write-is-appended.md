# A write with `RWF_NOAPPEND` is appended if the mount cannot see its call

**Found by** comparing the manual's exceptions with the promises.

**Symptom.** Beside another thread's open with `O_TRUNC`, such a write succeeded, and its bytes were at the end.

**Cause.** [FUSE does not send that flag](../kernel-turns.md#rwf_noappend), and Linux empties the file at an unknown moment. Refusing every doubtful
write had failed plain appends, so all were appended.

**Why it is open.** The mount was made to keep the few sizes that Linux can have, and to refuse an unseen write at any other offset with `EIO`. Offset 0 was among them
until an append there had shown that the file was emptied, or for 1 s. The staged case was then refused. But the independent check of that fix ran three appenders beside a
loop of `: > log`, and 25 of 1,170 plain appends failed. That is far worse than the bug, so the fix was undone. The size that it missed was not traced.

**Cost.** None.

**Test.** `test_so_it_does_then_if_the_mount_cannot_see_the_call` in `tests/system/test_mount_write_flags.py`, which is expected to fail.
