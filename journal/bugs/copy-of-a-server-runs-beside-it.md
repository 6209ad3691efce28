# A copy of a server runs beside it

**Found by** the independent check of the core.

**Symptom.** Copies of three servers' folders were started on spare machines of the same network, as in a restore drill, for 8 s. The real
cluster then had lost 104 of 124 acknowledged files, or had groups without a leader for good, in four runs of four.

**Cause.** A copy found its address gone and took a new one, like any server that has moved. It and its original then claimed the address
from each other without end. Clients stored files on the copies, and two sets of servers each counted as a majority.

**Fix.** A server that starts at an address which the cluster is not known to have for it first calls its own port: at its former addresses,
at those of all the servers, and wherever the roster lists it now. If that answers, it does not open its data. Since the original may be off
just then, a server goes on calling its former addresses while it runs, and if one answers, the one whose log has fewer frames stops.

At first the one that had moved always stopped. After a real migration, switching an old machine on would then have put its old data in charge.
The second version still did, as the independent check of the fix found: the old disk caught up, and its count then jumped ahead. A jump now
counts only after 10 s, and the server that gives way leaves a mark that keeps it from starting again.

A copy whose `node.toml` and `servers.toml` were both given its address by hand still seemed never to have moved. The folder now records where it
last ran, as a number that no such edit meets, and that address counts as a former one.

A copy at the original's very address is [told of it by the other servers](../one-server-one-place.md).

**What it cannot tell.** Copies that are started while the originals are off are the cluster, as after
any move, so what is saved on them is not on the originals.

**Cost.** Up to 1 s at the first start after a move. One packet a second to each former address, or ten while the server is not serving.

**Test.** `tests/system/test_twins.py`.
