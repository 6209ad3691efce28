# A server that a recovery had left out stopped a rekey midway

**Found by** the independent check of recovery.

**Symptom.** Under `wick up`, `wick cluster rekey` gave `incomplete` and "give the command again to finish", but every try failed the same way. The folder had no `login.toml` meanwhile.

**Cause.** A left-out server with entries that were given up ends as soon as it meets an heir. The rekey failed if any of the folder's servers ended, before it wrote the new login.

**Fix.** The rekey goes on without servers that end, whatever the reason, if the others can serve. It reports each one's last words. They have the new secret, so they can be mended later.

Refusing at the start was no cure, since nothing shows that a stopped server will end until it runs. `wick up` still fails for such a server, and says what to move away.
Going on there too would turn each prompt refusal of most servers' disks into a wait of two minutes.

**Cost.** If so many end that the rest cannot serve, the command fails at its deadline, and not at once.

**Test.** `test_servers_that_a_recovery_left_out_do_not_stop_it` in `tests/system/test_rekey.py`. `test_up_leaves_the_heir_serving`, in `test_left_out.py`, is expected to fail.
