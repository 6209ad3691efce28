# Directories and file records in the same groups

Saving an output is on every job's path. With the file catalogue in groups of its own it takes three steps, each a
round trip and a sync: store the bytes, commit the record, commit the name. The directory must also ask the
catalogue for the file's description, since it may not trust the caller's.

So each of the 12 name groups runs both state machines, and a file is born in the group of the directory that
first names it. The record and the name are one log entry.

The separate design was not built, but its cost can be seen, because linking a file from *another* group at
first took the same two commits ([no longer](links.md)): 30,000 a second, against 89,000 for a change within one group, on three servers.

The price is one exception to "servers reach each other only by transaction": `servers/common/catalogue.h`, through
which a directory's command makes a record. And the number of groups is fixed, so more than 12 servers add room
for files but no more leaders.

Each group has a port of its own, rather than one port for each service. That keeps groups out of the kernel,
which only follows "not here" hints. Counting channels at 12 servers gave about the same for both.

## Five members or three

Twelve servers make only about twice the changes of three, since each change is then applied five times. With
[three members to a group](name-groups-of-three.patch) they made 213,000 a second against 147,000, which is 2.8 times three
servers' rate against 2.1. We keep five: a group of three stalls if one member restarts while another is down, and on
twelve servers that would be an everyday event.

## Adding groups

A cluster of more than 12 servers had no more leaders. The options were weighed on paper, and the gain from more groups has
not been measured on more than 12 servers.

| Question | Chosen | Not chosen |
| --- | --- | --- |
| How a client learns a new group's port | The map has all 48 from the start, which costs 650 bytes in each map | Fetching the map on an unknown port. A server whose own map is behind would have to choose between a false `bad_capability` and letting forgeries wait |
| How a group gets its first members | The `locate` leader tells its founders, only while the group is not open | Founding when the command is applied. A wiped server replays that log months later, and would come back as a trusted member with an empty history |
| | | One founder that then adds the others. If it dies first, the group's number needs a second incarnation |
| How a fence reaches a group that its sender has not heard of | After visiting `names-0`, ask it for the count; new groups copy its fences before they open | The count in every kind of reply, which saves a round trip on a kill, but which each new kind of call could forget |

The price is that every server has idle objects for the groups that do not exist. The loops that run for every commit pass
over them.

### A change of versions within one format

More groups needed six bits of each version instead of four. That changed what commands of format 3 do, which seemed safe
because no release had written that format. A large test cluster was then upgraded from one development build to the next,
and lost about 25 recent files. The explanation below fits that, but was not reproduced. Its servers replayed their logs with
other versions than before, so commands that were planned for a version failed, and later files got other numbers. Each
member replays a different stretch, so the members disagreed from then on, and the audits erased by the leader's list. A clean
stop does not help, since it does not flush the store.

So any change to what a command does needs a new format, and a cluster of a development build must not be kept across one.
Commands that change a file's holders now name its blob too, and do nothing to a file with another. That limits the harm, but
nothing yet detects members that disagree.

Two checks showed that releases are not affected.

| Check | Result |
| --- | --- |
| 0.1.0 ran 37,855 operations and was killed, and this release replayed its logs | All 3,235 names had the same capabilities, versions, bytes and histories, also after groups were added and the servers killed again |
| One build, 53 faults of the outside check; each application of an entry logged a hash of its result and of the group's counters | 1,315,909 applications of 149,392 entries, on five servers and in their replays, and none differed |
