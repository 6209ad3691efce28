# `find -delete` emptied a link once its command had made a file there

**Found by** the independent check of the mount.

**Symptom.** `find proj -name '*.log' -exec gzip {} ';' -o -name '*.tmp' -delete` removed files behind a link.

**Cause.** A new file ended every walk that bound its maker, and so `gzip` ended that of `find`.

**Fix.** It ends only its maker's own walk. Another's stops binding other processes, so `gzip` may still remove its input.

**Cost.** None. All of that `find`'s commands are free from then on, since `convert a b && rm a` is two processes.

**Test.** `test_or_a_command_of_its_own_makes_files_there` in `tests/system/test_mount_links.py`.
