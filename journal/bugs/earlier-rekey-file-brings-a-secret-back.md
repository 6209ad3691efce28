# An earlier rekey file brings a leaked secret back

**Found by** the independent check of recovery, upgrade and authority in release 0.3.0.

**Symptom.** After two rekeys, `wick cluster rekey FILE` took the first one's file, and every login that the second had ended worked again. And the
manual's third step, given with no file, made yet another secret, which shut that server out.

**Cause.** Secrets had no order, and the command could not tell finishing from beginning again.

**Fix.** A secret begins with the time at which it was made, and a server takes only a later one. While a rekey is still waiting for other servers, the
command asks for `rekey.ticket` to be named or deleted.

**Wrong guesses.** A list of ended secrets would have to go in every ticket, which 0.3.0 could then not read. Reusing `rekey.ticket` unasked would do
nothing, in silence, just when that file has leaked.

**Cost.** A secret has 160 random bits instead of 256. Of two servers that were each given their own, only the later one's file is taken.

**Test.** `test_an_earlier_file_brings_no_secret_back` and `test_giving_the_command_again_shuts_no_server_out` in `tests/system/test_rekey.py`.
