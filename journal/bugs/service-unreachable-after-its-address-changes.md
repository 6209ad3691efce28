# A service is unreachable after its address changes

**Found by** the outside check of release 0.1.0.

**Symptom.** A running service whose machine got a new address went on renewing its lease, but no client reached it.

**Cause.** Only registering recorded the address.

**Fix.** A renewal from another address commits the new command `Move`. It names the epoch, so an instance that has been
replaced cannot take the port back, as it could by registering again. A server that gets a channel's packet from another
address says that it has no such channel, so the service opens a new one at once, and not after 5 s of silence.

**Cost.** One commit for each move. Release 0.1.0 cannot replay a log that has the command.

**Test.** tests/system/test_new_addresses.py.
