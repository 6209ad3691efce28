# `user add --login /dev/stdout` hung

**Found by** the independent check of the operator's tools.

**Symptom.** With its output going to a pipe, the command never ended.

**Cause.** It first reads the file, so as not to replace another login, and so read from its own pipe. With an empty file behind the
link, it would have renamed the login over the link itself.

**Fix.** It refuses a name that exists and is not a plain file, before it makes the user.

**Cost.** A symlink is refused too.

**Test.** `test_a_login_takes_the_place_of_nothing_but_a_plain_file` in `tests/system/test_users.py`.
