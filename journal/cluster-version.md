# Upgrading while the cluster runs

A node refused every protocol but its own, so each release meant a full stop. Worse, two builds with the same number could differ unnoticed. Protobuf skips a
field that it does not know, and the catalogue once gained four commands while its format stayed 1. Builds that differed so have
[erased both copies of files](separate-machines.md).

## Who raises the version

| Option | Verdict |
| --- | --- |
| The operator, by a command | It keeps a way back after the last server, but is one more step to forget. Leaving one server behind gives the same |
| The locate group, which the others follow | Applying an entry must depend only on that group's log, so each needs its own copy anyway |
| **Each leader, from the envelopes that it already gets** | Chosen. It needs no new call, and one field in the next entry |

A first thought was to count whatever each server had last said. But a server that is down may be in the middle of going back, so all must be in touch.

## Finding what is unknown

| Option | Verdict |
| --- | --- |
| A format number in each command | It was there, and somebody forgot to raise it |
| Reflection | The lite runtime has none, and its proto3 classes do not show their unknown fields |
| Serialise again and compare | Unknown fields and enum values survive the round trip |
| **Generated tables, and one pass over the bytes** | Chosen |

Checking only at the followers would have been a new hole. Commands hold parts of requests, unknown fields and all, so any client could have stopped
every member. The leader therefore makes the same check before it logs. With a version on each field, that check also enforces the gates.

## Digests

| Option | Verdict |
| --- | --- |
| Scan a snapshot now and then | It reads 40 million files' records each time, so a leader that had gone wrong could erase files for hours |
| A sum of the hashes of all keys and values | It needs the old value at each write, which for a new key is a read of the store, and one whole scan to begin |
| **A chain of each entry's writes** | Chosen. It reads nothing |

The chain is stricter than the state, since a write that changes nothing counts. That is why any change to a command's writes needs a gate.
These would each have been a false alarm, and are left out: the generation in each key, the order of writes, how entries fall into batches, whatever was applied
before version 4, and stored replies. Those hold capabilities, so a member that replays its log after a rekey stores other bytes.

Stopping the whole server would have been simplest. But a bug that only leaders have would outvote a different server in each group at the same moment, and
stop them all. So only the member stops. The verdict is stored, or a restart beside a dead peer would let it lead again.

## Cost

Under 32 threads of small saves and renames, on a busy machine, `perf` put the checks at about 0.5% of a server's time, and the digests at 0.2%.

## One migration for 0.1.0

It was not built. A server that rewrote its store at its start would do so at another index than its peers, so the rewrite would have to be a log entry. The entries before
that must still replay as they ran, and the old frames must still be read, so the migration would add code and delete almost none.
[The list of what is kept](../docs/internals/versions.md#what-is-kept-for-010) serves the day on which that data is dropped.
