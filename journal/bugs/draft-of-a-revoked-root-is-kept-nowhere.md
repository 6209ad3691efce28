# A draft was kept nowhere if its login's root was revoked

**Found by** comparing the manual's exceptions with the promises.

**Symptom.** `close` failed, and the bytes were gone.

**Cause.** Every history that the mount knows is below that root.

**Fix.** A workstation copies a draft that no history takes into `/var/tmp`, and names the copy in the system log. A processor keeps no user's files,
so a job only fails.

**Cost.** Nothing removes those copies.

**Test.** `test_a_draft_is_kept_on_its_machine_if_the_logins_root_is_revoked` in `tests/system/test_mount_hidden_ends.py`.
