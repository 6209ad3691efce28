# `--give-up-on` picks an earlier server of that name

**Found by** the independent check of the core.

**Symptom.** A server had been replaced by one of the same name, which was then lost. A survivor outside the roster's group was started first, with
`--give-up-on`, and its groups waited for the lost server for good.

**Cause.** That survivor started with the servers of the day that it joined, found the name among them, and looked no further.

**Fix.** A server follows each name to its latest holder until it has a roster whose group has a leader. No server can take the name before then.

**Cost.** The earlier server is banned too, which has left anyway.

**Test.** `test_a_name_means_the_latest_server_that_had_it` in `tests/system/test_giving_up.py`.
