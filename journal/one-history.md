# One history, with everybody as its witness

## The problem

Five known issues lost data or gave wrong answers in the same way. Servers that had gone back in time, or had been given up, or were
copies, looked sound to themselves. Three mechanisms each caught some of it: lineages, bans and eras. The two overrides depended on the order in which
servers were started. And two of the cures erased acknowledged changes: a founder dropped what it had written alone, and a snapshot replaced whatever a
returning server had.

## Naming entries

Raft takes a term and an index to name one entry, which fails once a history has forked.

| Option | Verdict |
| --- | --- |
| A random id beside each term | It changes every entry, message and comparison |
| A hash chain over the entries | Exact even within a term, but an old point cannot be checked without keeping every hash |
| **A random step from one term to the next** | Chosen. Raft's own comparisons become exact, and no format of the log changes |

A step is 2^31 plus 31 random bits, so two forks collide once in two billion, and terms last for four billion elections. Two candidates no longer split a
term: the higher one wins, as with ballots in Paxos. The store keeps the first index of each term, at 16 bytes of memory for each election.
Terms that 0.2.0 counted are all below 2^31, so they are known as such. A majority that is restored *with its memory*, and goes on in the same term without
an election, is caught only until its index has passed the witness's.

## Conflicts

A handshake between servers was the first idea. It fails because a blank server can agree with both sides, and then join one. So every Raft
message names its sender's committed position, and each path that erases has its own guard: a snapshot's source must have that position, and so must a
leader that tells a member to leave.

Stopping both sides would let one stray server end a cluster. The member stops whose dissenters are as many as a majority of its own voters.
The price is that a founder that has run on an old machine no longer heals by itself, even if it changed nothing.

## Witnesses

| Option | Verdict |
| --- | --- |
| Show points in a channel's handshake | A member that is not yet the leader cannot judge, and the channel outlives that. A check call costs commands a round trip |
| Only through the map's watches | The witness's own calls would race with the verdict |
| **In every request and reply** | Chosen. 41 bytes each way, and the leader's answer is exact, since it has every committed entry |

Shards repeat popular replies without the first loop, which would have skipped the check. They do so only for a point of the leader's own term.

A point must be sealed, or any user could stop the cluster. A genuine one from a trial copy looks just like one from a lost history. So the servers stop for
everybody only if one of them has been down or out of touch since the point was made. That compares two machines' clocks, and a wrong guess only changes who else
is refused. Excusing a *term* was tried on paper first. A laptop has one for each group, and shows them one at a time, so an excuse names an address and a time instead.

Refusing calls was not enough against a copy. A client that had followed it would have stored files there, and named them in the real cluster. So a
session also asks a beckoner about its latest point before it follows.

## One command

The servers used to negotiate an era among themselves, with tokens, from a roster that might be old. Now the command asks the named servers and tells each.
An interrupted command leaves them waiting, and is given again. Nothing needs freezing, since each heir recovers again as it enters, from all the others.

Having gone back used to be a flag, saved after the era and spread by answers. It is now a comparison of the members' era with the server's, so no crash can
separate the two. A server that was left out is judged by the end of its log and not by its commit index, which is saved late. So one that died with an entry in flight is
refused needlessly.

`recovery_model.cc` names any heirs at any moment, and checks that they keep a value that any of them had.

| Members | Before the era | States |
| --- | --- | --- |
| 3 | One restart, empty disk, old disk or power cut | 305,293 |
| 3 | No fault, and three terms | 88,247 |

Asking only a majority of the heirs, or hearing the other era, each gives a violation. The model has one value and no witnesses. Conflicts and points are
checked in the simulator only.

## What cannot be told

[Later work](copies-and-breaks.md) narrowed the first and the last of these.

- With no witness, servers that have gone back are byte for byte what a power cut would have left. They serve until one appears, and both histories are then kept.
- A machine is a witness only of what it has seen. An idle one is up to a minute behind. A user who cannot write the cluster's folder has only the node's points.
- The last entry before a crash may be acknowledged while no disk says that it is committed. If a second history replaces it and nothing after it, only its client knows.
- A copy that has itself been recovered has the later era, so it looks just like the real cluster after a recovery. No client refuses it.
