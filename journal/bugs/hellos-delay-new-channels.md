# Floods of hellos delay new channels

**Found by** the outside check of release 0.1.0.

**Symptom.** A hello forged from a server's address skipped every budget. Three machines that flooded from their own
addresses delayed everybody's new channels.

**Cause.** Peers' addresses were trusted without proof. Each machine's ration was 1,000 a second, and the server's
2,500.

**Fix.** A peer's address has a budget of its own until it returns a cookie. A machine that opens at most ten channels
a second may overdraw the server's account, and those that open more then wait for it to be repaid. Lowering each
machine's ration was passed over, since one machine may run hundreds of commands a second.

**Cost.** A burst may be 1,000 key exchanges longer. The steady rate is the same. 250 real machines can still use it
all.

**Test.** `Hellos.MachinesThatFloodFromTheirOwnAddressesKeepNoOtherOut` and the other `Hellos` tests.
