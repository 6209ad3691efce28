# A second check, from the outside

**The problem.** `wick verify` shares code and assumptions with what it checks. `tests/promises` was written from
the manual alone, and breaks the cluster only by means that the product knows nothing of.

## Choices

| Question | Chosen | Why |
| --- | --- | --- |
| How are names judged? | Every value is unique, so spans of time settle the order without a search | It takes seconds on a million calls. It is not exact for absence, so the histories also went through Porcupine |
| When may the next disk go? | As soon as `wick status` says what the manual tells an operator to wait for | A fixed rest would have hidden the first two bugs below |
| How is power cut on one machine? | Each server's ext4 is shut down without a flush, and mounted again | First each server was a machine emulated by QEMU. On a busy host those could not keep a leader for long enough to begin, and nested KVM hung at boot |
| How are several machines' records ordered? | They time each other's monotonic clocks, and each call is stretched to its bounds | Times of day are among the things that the check breaks |
| How are packets delayed? | Copied off the loopback device and sent again | The kernel had neither netem nor nftables' `queue`; both were tried first |

## What it found

| Bug | How it showed | Fix |
| --- | --- | --- |
| Status showed no file short of copies just after a start on damaged volumes, as the first scrub came 5 s later | The very first run wiped the next server 0.3 s later, and one file could not be fetched again | The first scrub starts at once, runs ten times as fast, and counts as "still checking" |
| The same for the replicas' store, first checked after a minute | Not by the random faults, whose stores were small. Looking for the same kind, we damaged a 90 MB store, and wiped the next server once status was clean. The cluster stalled with two blank members | The store is checked at the start, and the server shows as waiting until then |
| A client that calls no group took 10 s to notice that both servers that it watched had restarted. If all then moved, it was lost for good | One short run in four; then two of two runs aimed at it | One watch probes every 1.5 s. Three of three such runs passed. 1,012 idle nodes went from 0.33 to 0.44 of a core, and from 4,165 to 5,251 packets a second |

Holding the count until the first scrub is complete would keep it above zero for hours after each restart of a
large server. So it is held for five minutes, or to the end once any damage shows. Two copies cannot bear
unnoticed damage together with the loss of the other disk, whenever the damage comes.

## What was no bug

- With servers restarted every few seconds, 1 GB disks filled up. A server erases nothing in its first 30 s, so
  garbage stayed. The check's disks now have 3 GB.
- `restrict` accepts a forged capability, since it makes no call. What it returns is refused everywhere, and the
  check now tries that.

## Can it fail?

Two of `tests/planted` were built and run for 150 s each. Without stored replies it reported 32 breaches, and
Porcupine rejected two of the six names. With reads after the leader's lease it reported only two, both a new
directory that was missing, and the six names were linearizable. So it is weak against that bug, for which
the simulator is the better test.

## The last round

Run again after those fixes, it found one more. With every packet delayed by up to 400 ms, a Python `unlink` with a
timeout of 8 s returned after 11 s, because each round trip had a timeout of its own. Short calls now share one. The
first test for that passed without the fix, since its first step alone took too long; the second fails five times
in five without it.

## Power cuts, and jobs as a way in

The planted bugs `skip-a-sync` and `skip-a-file-sync` were each caught by the first power cut of a run: the one
as lost names and reused object numbers, the other as files with no good copy. Unchanged code passed.

| Bug | How it showed | Fix |
| --- | --- | --- |
| A job whose output could not be saved still exited with 0, and `wick run` passed on only the last 8 KiB | While disks were full, a job's `cat` gave bytes that nobody had written | The task ends as `not_saved` |
| With one server's disk failing, a save could end with that server's `io` error | 1 save in 1,896, in the first run with `failing_disk` | A writer is told `unavailable`, and tries others |

The hour found one more: a rename that answered `not_empty`, once in over 130,000 crossed moves. It had read its
source, and then found the same directory at its destination, where another client had just moved it. Judging that run while it was still going gave false
breaches, since the files of the writers had been read seconds before those of their readers.

The rule that a planned restart or a clock's jump fails no call was wrong at first. It blamed them for `no_space`
answers that came up to 4 s after the full disk before them had been emptied. Excusing that answer for 10 s made the
rule looser, so now the next fault waits those 10 s instead.

## Judging failures

Until then any call could fail at any time, outside a planned restart, and the peak's failures were only counted.
A cluster that was slow to recover passed. Now each fault records whom it harmed, and a failure needs one that took
what that call depends on.

| Bug | How it showed | Fix |
| --- | --- | --- |
| With a server's wall clock ahead of Linux's stamps on packets, it took every resend for one that it had answered | Lone calls stalled for 4 to 8 s after a partition of 0.2 s, in the first `make test` with the new rule. We first blamed a busy machine, and then the search for a leader; both were wrong | A wait that cannot be true is taken for a change of the clock |
| A server that restarted with its clock set back gave receipts that looked expired | Two saves said "not committed in time" after 0.1 s | The leader renews such a receipt |

The rule's first form was wrong once: it called it a breach that a segment could not be destroyed long after its
processor had died. That call is now judged together with the segment's use.

Levelling off was a table that someone had to read. It is now a rule, whose limits were chosen before the hour was run.
A single peak in the middle left a step that looked like growth, so each third of a run now has one.

A rehearsal at 1,012 nodes on ten cores never got past a power cut to all servers. While no server answers, each
idle node sends 160 packets a second and uses 0.9% of a core, and the check's own unmounts starved. It needs the
whole machine.

The hour then found [a collapse under the peak](collapse.md#a-full-port), in its first ten minutes: 547 jobs and 11,511 calls
failed after ten servers restarted with a wrong clock. We blamed the check, with some reason. Its wrong clock left
RocksDB's timer a deadline that Linux saw as past, so each of those servers spun on 88% of a core. That run was stopped, the
deadlines were put right, and the hour was begun again. Its first peak collapsed worse. Four smaller trials with calls
alone, on 3 and 12 servers, never did; the servers' counters during the second peak showed the cause.

## Reading against the documentation

| Read against | Found |
| --- | --- |
| `fs/fuse` of Linux 6.1, which Debian 12 has | Its direct writes leave cached pages alone, so a program that read a draft got zeros for what had been added. The tests ran on a newer Linux and passed. It showed at once on 6.1 in QEMU |
| RocksDB 7.8's headers | After one failed sync a store refuses writes until it is resumed or reopened. One injected `EIO` left a server stuck, and `wick status` called it healthy. It now stops, and says why |
| fsync(2) | The folders above a server's data were never synced. The log and the volumes were right, also in syncing what a killed server left before relying on it |
| libsodium's manual | It allows about 350 GB under one AES-GCM key, and a channel could carry 1.5 TB |
| The Noise specification, revision 34 | The `dissononce` library opened a channel to a real server. Replayed, reflected and altered packets, and keys of low order, got no answer. The specification advises against using a static key outside Noise, as the proof of a port does; we found no way to use the one against the other |
| The sandbox, from inside, under root and under a plain user | A job's closed TCP connections stayed in the reused network namespace, so the next job could not listen on that port. The keeper's memory and descriptors, and writes to the shared index, were all refused |
| The check field; UDP's errors | Nothing |
| The cookies that answer a flood of hellos | Nothing. The reply is smaller than the hello, the server keeps nothing for it, and a forged one needs the channel's number |
