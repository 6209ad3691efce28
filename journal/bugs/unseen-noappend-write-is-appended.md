# A write with `RWF_NOAPPEND` was appended if the mount could not see its call

**Found by** comparing the manual's exceptions with the promises.

**Symptom.** Beside another thread's open with `O_TRUNC`, such a write succeeded, and its bytes were at the end.

**Cause.** [FUSE does not send that flag](../kernel-turns.md#rwf_noappend), and Linux empties the file at an unknown moment. Refusing every doubtful
write had failed plain appends, so all were appended.

**Fix.** The mount keeps the few sizes that Linux can have, and refuses an unseen write at any other offset with `EIO`. Offset 0 is among them until
an append there has shown that the file was emptied. If it was empty anyway, the first unseen append waits until 1 s after the open instead. A write
at one of those very sizes is still appended.

**Cost.** That wait, and one look in `/proc`.

**Test.** `test_it_is_refused_then_if_the_mount_cannot_see_the_call` in `tests/system/test_mount_write_flags.py`.
