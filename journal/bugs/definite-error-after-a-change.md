# Commands gave a definite error after they had changed something

**Found by** the independent check of the operator's tools in release 0.3.0.

**Symptom.** With status 1, `user renew` had ended the old login, `user add` had left an account, `join --rekeyed` had
destroyed a working processor, `server groups` had added its groups, and `disk retire` had begun. Python called a killed
`wick` invalid.

**Cause.** Only the walks of trees had a rule for a failure after the first change.

**Fix.** `after_change` has it for all: see journal/several-changes.md.

**Cost.** `user add` and `ticket` list the accounts first, and sync a note. A failed `export` removes its part of an archive.

**Test.** `tests/system/test_cut_commands.py` and `test_cut_logins.py`.
