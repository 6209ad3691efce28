# `wick rm latest/../f` removed another file than a job would

**Found by** the independent check of the commands and clients in release 0.3.0.

**Symptom.** With `latest` a symlink, `cat`, `put` and `rm` of `latest/../f` reached the `f` beside the symlink. `get -r
latest/` fetched only the symlink, with status 0. Python's `rename` took `FILE/`.

**Cause.** `Target::parse` strikes out dots and slashes unseen. A few commands checked a final slash, each by itself.

**Fix.** `Names::target` looks up whatever the text takes for a directory, and refuses anything else. Every command, Python,
the dashboard and a job's `--root` use that, and `--cwd` has its dots checked.

**Cost.** One lookup for each `..` or final slash. `missing/../f` is refused, as in POSIX.

**Test.** `test_dots_and_a_final_slash_follow_only_a_directory` in `tests/system/test_relative_targets.py`.
