# Two tasks on one processor broke each other's live locks

**Symptom.** Under a lock that names a host and a process id, two tasks counted 10 of 20, and two `git gc` ran at once.

**Cause.** Sandboxes had the processor's host name, but pid namespaces of their own. So the holder seemed to be a dead process of this host.

**Fix.** Each sandbox draws a host name, a loopback address for it, and a boot id. The name alone was not enough: it resolved to 127.0.0.1,
so `hostname -f` and Python's `getfqdn` said `localhost` in every job of the pool, and `gethostid` had one value.

**Cost.** Three more mounts for each spare sandbox. The lock of a killed attempt is no longer broken by a retry that happens to get the same
processor. A server that listens only on 127.0.0.1 is not reached by the host's name, as on Debian.

**Test.** `tests/system/test_sandbox_identity.py`.
