# After going back, `revoke` gives out a capability that others hold

**Found by** the independent check of the core.

**Symptom.** An owner revoked a file, shared it, and revoked it again. The servers then accepted a copy from before that. When the owner revoked once
more, the capability that had been shared began to work. Directories, passes, jobs and the objects of users' services did the same.

**Cause.** [Numbers skip](giving-up-reuses-object-numbers.md) when a group goes back, but generations rose by one.

**Fix.** A revocation also adds the total that its group has skipped, which is random. The leader puts that in the command, so older logs replay as
they ran. A server that makes the administrator's login used to try generations from 0 up, and now asks for them.

**Cost.** A read before each revocation. A cluster that has never gone back has the same generations as before.

**Test.** `Revoking` and `Services` in `tests/system/test_going_back.py`.
