# `restore -r` said nothing of a removed folder above it, or of a link

**Found by** the independent check of the clients.

**Symptom.** After `rm -r shot; mkdir -p shot/renders`, restoring `shot/renders` gave 0 names and status 0. So did `.` in a folder that had been made again, and a tree whose removals lay behind a link.

**Cause.** It read the history of the target's last name only. A dot has no name, and the walk passed links in silence.

**Fix.** It names each removed directory on the target's path, and each link that it could have restored behind. Dots count as the folder's name. Failing for a folder above was rejected, since a deliberate removal would then fail every restore below it for a day.

**Cost.** Two calls for each name on the path.

**Test.** `tests/system/test_restoring_trees.py`.
