# The founder's old disk erases the cluster

**Found by** the outside check of release 0.1.0.

**Symptom.** The founder was started first, on a copy of its data from before the others joined. It served the old name
space, and the two sound servers gave way to it. A damaged log did the same, since the store behind it may still be the
first one.

**Cause.** A group's only voter has nobody to ask, so it recovered at once. It then made a second history, whose terms
passed those of the first.

**Fix.** A group takes a new *lineage* when it gains its second voter, and every message names its sender's. Members
ignore an earlier lineage, and one that hears of a later lineage drops its copy and fetches the group again. Each server
also records its groups' lineages outside its data folder, after its log has them and before the second voter counts, so
the founder waits for the others and serves nothing old. The same covers a lone survivor of `--give-up-on`.

Life numbers could not tell: a copy that was made at a stop gives its next start the number that the true next start had.

The record is also kept in `/dev/shm`, so it outlasts putting back the whole folder. It only ever makes the founder wait.

**Still open, and cannot be told.** If the founder's whole machine goes back, or its whole folder and it reboots, and it starts while
no other server runs, it is exactly what it was on that day. A cluster of one server must start unaided. So it serves the old names
until it hears from another server, and what it was told meanwhile is then dropped. It cannot have saved a file's bytes, which takes
two servers.

**Cost.** Eleven bytes in each message between members, a field in `Members`, and the witness's files. A
server that is copying a group while another becomes its second voter copies it again.

**Test.** `OldDisks` and `Chaos.NoCallIsLostInAClusterThatOneServerFounded` in `tests/replica`, and
`tests/system/test_old_disks.py`.

**Since then.** Lineages erased what the founder had acknowledged alone. [They are gone](../one-history.md): it now stops with that data intact.
