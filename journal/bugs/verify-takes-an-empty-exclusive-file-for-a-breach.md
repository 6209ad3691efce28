# `wick verify` takes an empty exclusive file for a breach

**Found by** one failure of `system.verify` in five runs. A lookup gave a value that nobody had written, while a mount was creating that name.

**Cause,** from the proof and the code. A file that is made with `O_EXCL` now shows, empty, once another machine has been refused its name. The trial counted such a create as one change.

**Fix.** Its mounts create a name by a rename with `RENAME_NOREPLACE`, which is one change. So `wick verify` no longer tries `O_EXCL` on a mount. The outside check's `sharing` rule still does, under faults.
Teaching the trial's judge about the empty version would bring that back.
