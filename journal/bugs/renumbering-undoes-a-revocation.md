# `fsck --renumber` undoes a revocation, and spoils the history

**Found by** the independent check of recovery, upgrade and authority in release 0.3.0.

**Symptom.** Every name of a hard-linked file got the first name's capability, so a revoked name worked again, and `rw` became `rwdo`. Each name also
got its present version on top of its history, so `wick restore` left the bad bytes. One revoked folder stopped the whole walk.

**Cause.** The client made the names again with ordinary links, and walked by the capabilities that it found.

**Fix.** The servers amend each entry in place, changing only its number and its link set. The walk asks for each directory's present capability.

**Cost.** One more call for each directory. It needs the administrator's pass, and servers that have the new call.

**Test.** `test_recounting_leaves_each_name_its_own_authority_and_history` in `tests/system/test_released.py`.
