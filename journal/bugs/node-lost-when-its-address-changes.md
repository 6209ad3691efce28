# A node is lost when its address changes

**Found by** the outside check of release 0.1.0 for processors, and the independent check of the roster for servers.

**Symptom.** A node whose machine got a new address ran on, deaf and mute, until somebody restarted it.

**Cause.** Its sockets are bound to one address, which it chose at its start.

**Fix.** `AddressWatch` looks twice a second. Once the address has gone and the machine has another towards the servers,
the node records that and starts afresh in the same process. An address on another interface is taken only if a server
answers there, or a short outage would move the node to a management network for good. A processor with a delegated
cgroup exits instead, and systemd starts it again, since it cannot take over a subtree that is in use.

**Cost.** A move is a restart, so a processor's running jobs lose their attempts.

**Test.** tests/system/test_new_addresses.py. The exit for systemd has no test.
