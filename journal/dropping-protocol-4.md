# Dropping protocol 4

## The problem

Three known issues lasted only because programs of 0.3.0 were served, or because a cluster could be at protocol 4. Even a new one was, for its first second.

## What was done

Refusing old programs is not enough, since old *data* starts at version 4 or 0, and stayed there while any server was down. So a leader now raises its group to its own oldest version at once.
That is safe because no server that lacks that version can open a channel to it. Every gate of version 5 in a leader was then always open, and was deleted. Those in the state machines stay, for replay.

A new cluster's first state has the newest version. Groups that are added later still begin at 0, since their founders may be of two releases and must write the same state.

## Locks that name no login

A claim from before protocol 5 has no pass, so a renewal of a stolen login cannot end it. A mount of 0.4.0 may still hold one.

| Option | Verdict |
| --- | --- |
| Leave it, since mounts of 0.3.0 can no longer answer | That was the first guess. It misses a mount of 0.4.0 that locked before the last server was upgraded |
| Revoke it at once when it is wanted | Its holder may rely on it for 2 s more |
| Revoke it only if its account has been renewed | A claim does not say when it was taken, and a job's still lacks its fence |
| **Treat its holder as silent** | Chosen. It is the path that a firewall takes already, and the loss is loud |

## What an upgrade cannot vouch for

A log or store that only 0.3.0 has written names no owner, and its folder does not show whether it is a copy. Refusing a part that lacks its `OWNER` file would also refuse one whose mark was damaged, or never written on a full disk.
So the server starts, and `wick status` warns. No cluster records that it once ran 0.3.0, so `wick recover` speaks of that release's moved links whenever a name group may lose changes.

## Two leads beside it

**The limit of 20,000 processors** counted every name that had ever joined, so a fleet with changing host names would have filled the pool for good. Counting only those that are up would leave the records, and
every group's fences, without a bound. So in a full pool a new name takes over the id of one that is down, as a new boot would.

**Intel's IPsec library** has routines that Wick declares by hand, with one struct. C has no types in its symbols, so a release that changed either would link, and could give wrong hashes. Those would be stored as files' roots, which
no other build would accept. A check at build time is not enough, since users link `libwick.a` with their own copy. So the library is asked for its version, and any but 1.3.0 is passed over for OpenSSL or libsodium.
A test against known answers at each start was the alternative, but it would itself call a routine whose arguments may have changed.
