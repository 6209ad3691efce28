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
