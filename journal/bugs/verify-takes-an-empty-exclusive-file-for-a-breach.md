# `wick verify` takes an empty exclusive file for a breach

**Found by** one failure of `system.verify` in five runs. A lookup gave a value that nobody had written, while a mount was creating that name.

**Cause,** from the proof and the code. A file that is made with `O_EXCL` now shows, empty, once another machine has been refused its name. The trial counted such a create as one change.

**Fix.** The search lets a mount's exclusive create take two steps: an absent name becomes empty, and only that create may fill it. An empty file is a breach anywhere else, and once the create has returned.

**A first fix** had the mounts create by `RENAME_NOREPLACE`, which is one change. That left `O_EXCL` untried, so it was undone.
