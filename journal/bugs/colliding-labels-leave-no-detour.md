# Servers whose labels collide get no detour

**Found by** reading the [fix for cut links](one-cut-link-between-servers-fails-calls.md), and then shown in the simulator.

**Symptom.** Seven servers each lost a link, and their addresses had been chosen to collide. Saves ended as `outcome_unknown`, with every seed.
About one pair of addresses in 65,536 collides by chance.

**Cause.** A detoured packet names its far end by a 16-bit hash of the address. The first server with that hash got it.

**Fix.** An address has four hashes, and a server uses the first that means only that address among all the servers. Without a collision the
packets are as they were.

**Cost.** One more pass over the roster for each detoured packet.

**Test.** `CutLinks.AndThoughTheirAddressesHaveTheSameLabel`.
