# A node that starts before its network moves to another interface for good

**Found by** the independent check of the core, with servers that have a second interface.

**Symptom.** After a power cut, servers that started a few seconds before the cluster's network took the address of the
interface with the default route. They stayed there, and the cluster was down until each `node.toml` was edited.

**Cause.** At a start, a missing address was replaced by whichever one had a route to the servers, and forgotten.

**Fix.** `node.toml` keeps the missing address under `former_addresses`. Whenever the machine has it again, at a start or
while the node runs, the node goes back. It also goes to another address on that network, if the map has a server there.

**Wrong guess.** Asking a server to answer first, as a running node does, cannot work when all the servers start together.
The first fix took any address in the old range. The same check then showed that a bridge for containers drew sound servers away.

**Fix, later.** Any live interface with exactly the former address still drew the node. Staying whenever other servers answer would be wrong,
since they may all have started early and met on the management network. So `node.toml` also names the interface that had the address. While
that has any address, the network is not late, and the node goes to no former address on another. A node that already has former addresses when
it is upgraded names none, and behaves as before.

**Cost.** Going back is a restart, so a processor's running jobs lose their attempts.

**Test.** tests/system/test_new_addresses.py.
