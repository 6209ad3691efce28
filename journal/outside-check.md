# A second check, from the outside

**The problem.** `wick verify` shares code and assumptions with what it checks. `tests/promises` was written from
the manual alone, and breaks the cluster only by means that the product knows nothing of. Many of the commits that are named
below are not in this repository's history, and serve only to tell the runs apart.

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

## A timeout for each round trip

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

## The runs of release 0.1.0

The first two were on one shared 32-core VM with Linux 7.3, with the servers' disks in memory.

| Servers, processors, workstations | Commit | Length | Faults | Recorded operations | Result |
| --- | --- | --- | --- | --- | --- |
| 12, 700, 300; a server and a processor never killed | `adc63f0`, then `5ba9246` | An hour | 233 | 4,409,128, and 43 million of the peak's | Promises 1 to 5 kept. **Two rules broken:** [recovery at the peak](#at-the-peak), and [the server's memory](#what-levels-off) |
| 5, 3, 4 | `5ba9246` | 506 s | 58 | 342,693 | Kept |
| 5, 2, 2, each a VM of its own | `d4a438c` | 11 minutes | 17 power cuts, and others | 936,934 | Kept |

The product's code in these commits differs only in two changes to how a swamped server shares its time: `d4a438c` has
the first and `5ba9246` both. In the hour, nodes took them up as they were restarted; the spared ones did not.

[Porcupine](https://github.com/anishathalye/porcupine) found the names' histories of all three linearizable:
2,714,983 operations. Builds with `tests/planted/skip-a-sync.patch` or `cluster/skip-a-file-sync.patch` fail within
a few power cuts. The sections above have the bugs that the check found, and what came of
reading the code against the documentation of Linux, RocksDB, libsodium and Noise.

### At the peak

Each third of the hour began with four minutes of the studio's peak, 8,000 jobs and 14.4 million calls, while the
faults went on. No job or call gave a wrong answer. But after faults that took many servers at once, service came back
later than the 5 s that the check allows. In the first peak that also failed 34 of the check's own calls.

| Peak | Servers ran | Jobs that failed; with no fault to explain it | Calls likewise | What happened |
| --- | --- | --- | --- | --- |
| 1 | `adc63f0` | 1,729; 682 | 3,218,692; 2,292,719 | One group stayed seconds behind for 90 s after a partition, and again after a power cut |
| 2 | `adc63f0` | 1,241; 442 | 7,942; 5,923 | Some servers stayed behind for 90 s after a power cut to 11 |
| 3 | `5ba9246`, but for one | 18; 0 | 1,890; 1,890 | 11 servers were without power for 25 s. These calls' 30 s ran out within 8 s of their return |

[The two changes](collapse.md#a-full-port) came of the first two peaks. One peak is little proof of them.

### What levels off

The rule `levels` judges each process that lived through the hour. From the middle third to the last, its median memory
may grow by 5% and 2 MiB, leaving aside [its caches](../docs/guide/watching.md#memory); its disk by 10% and 32 MiB; and its descriptors by 2.
The hour ran with `retention = "20s"`, and file caches of 16 MiB, or 4 MiB on a mount.

| | First third | Middle | Last |
| --- | --- | --- | --- |
| **A server's memory, MiB** | **213** | **237** | **255** |
| Its descriptors | 47 | 46 | 48 |
| Its disk, MiB | 477 | 439 | 478 |
| A busy processor's memory, MiB | 40.8 | 42.2 | 43.5 |
| Its descriptors | 43 | 43 | 41 |
| A workstation's memory, MiB; mean of 300 | 17.9 | 17.9 | 18.0 |
| A mount's memory, MiB; mean of 14 | 16.6 | 17.8 | 18.3 |

**The server's memory is not shown to level off:** it grew by 8%, and as much without its caches. By its own figures,
its heap less the caches was 91, 91, 89, 100 and 91 MiB in each ten minutes after the first. What grew is resident memory
outside the heap, which is stacks and the allocator's slack: 78, 88 and 99 MiB by thirds. The rest pass, though the
processor gained 1.3 MiB in each third, which is less than the rule can tell from a leak.

## Release 0.2.0

**The problem.** The hour above passed, and a short look from outside then lost data with administrators' commands.
The new release also promised locks, five rules for drafts, and commits that nobody can tell are late. So the
check got 18 more clients and six more faults, again written from the manual alone.

| Question | Chosen | Why |
| --- | --- | --- |
| How is mutual exclusion judged without a common clock? | Each holder appends a line at the size that it saw. The final file gives the order | Two holders at once write at one place, so one acknowledged line is missing |
| How is a fenced holder caught? | Each turn also replaces a second file, which no lock protects | That is the journal that a lapsed SQLite writer would remove |
| How is a late commit seen? | The job prints when it finished each step, and another machine lists its directories meanwhile | In one run the times showed the first bug below 147 times, and the output alone never |
| How is a counted limit judged? | By counting the living processes | A lost task reports nothing, and is the one that matters |

Against 0.1.0, 25 s of four of the new clients gave breaches of `users`, `drafts` and `membership`, and lost a
restricted holder's rename: the faults that this release set out to mend.

### What it found

All ran on a machine with a load average of 30 to 260, on up to 35 nodes.

| Bug | How it showed | Afterwards |
| --- | --- | --- |
| A job's `close` returned before another machine could see the file | Within seconds, by the job's timestamps. Alone, 3 files of 20 were missed; 0.1.0 missed none | Fixed; 0 of 20 |
| A killed writer's draft was thrown away if the disks were full at that moment | Twice in one `full_disk` | Fixed |
| An exclusive create in a job's own directory failed with "exists already" if another machine listed it | While replaying a seed for another bug. Alone, 617 jobs of 3,222 | Fixed; 0 of 2,114 |
| Two workstations that had both closed one name each went on reading its own version | Only on a starved machine. The test had deleted its record, so it took a run confined to three cores to see it again; a failed test now keeps its record. Alone, 84 rounds of 100; 0.1.0 had none | Fixed; 0 of 100 |
| A mount that was frozen after a `close` named that file again when it woke, over later changes | Once in the new fault `pause_mounts`, after at least nine such pauses had passed. Alone, 3 tries of 4 | [Fixed](#what-was-not-kept) |
| A file that was closed under a lock had gone when it was renamed, after a power cut of 20 s | Once, on `18a0384`. Four aimed trials and a run of 19 faults did not show it again | Not seen since |

Four more stayed open for a time, and are [listed below](#what-was-not-kept). The missing log did not come
back in 43 faults with 16 such clients. The truncated file of
zeros did not come back in over 1,000 replays of its seed, or in a run of 166 faults with ten such clients.

### Where the check was wrong

- It called it a breach that a workstation published the file of a killed writer that had kept only a mapping. The
  fourth rule now says that it does. Such a death counts as a put of unknown outcome, and in a job as nothing at all.
- It then took that mount's reads of its own draft for reads of the cluster.
- With two crews, one drained the processor of the other's service, and was not counted as a cause.
- SQLite reports `EIO` from `stat` as "readonly", and from a read as "malformed". Accepting those words would have
  hidden real corruption, so the program asks the mount whether it has been fenced.
- It printed only the first 12 breaches of each rule. That hid a job whose output overtook a failed save, behind 147 of
  another kind, until the record was counted by kind.
- Unbuffered Python writes a line and its end separately, and another frame's output came between them.

### The runs before the last

| Commit | Servers, processors, workstations | Length | Faults | Breaches |
| --- | --- | --- | --- | --- |
| `0793e93` | 5, 4, 4 | 311 s | 33 | The first two bugs, and the output that overtook a failed save |
| `3a6c134` | 5, 4, 4 | 245 s | 32 | None in 174,064 operations |
| `e966528` | 3, 3, 4; 17 chosen clients, and faults of up to 40 s | 307 s | 14 | None in 36,520 |
| `e966528` | 3, 3, 4; two crews | About 10 minutes | 30 | The fourth bug, the file of zeros, and a missing log |
| `9d77578` | 5, 4, 4; with shards | 279 s | 31 | None in 192,327 |

### Linux 6.1, and a plain user

Debian's 6.1.0-61 ran in QEMU without KVM, on the same busy machine, so one test could take minutes.

| Commit | Tests | Result |
| --- | --- | --- |
| `d5d6a84` | The five rules, locks, prefetching, and killed writers up to the test of memory | 43 passed, 1 was skipped and 2 failed. One of those has a time limit of 0.5 s; its message was not kept. The other runs 16 jobs on 15 nodes, and lost its processors when it was run again |
| `4e79eff` | The first few of committing behind a job, and of the sandbox | 2 failed among about a dozen. Their messages were not kept |
| `4331001` | Four jobs inserting into one SQLite file; the two tests that had just failed, each alone | Passed |

The rest of the sandbox's tests, and those of freshness, did not get to run on 6.1.

As a plain user, 121 tests of the mount and the sandbox passed on `ec34b52`, and 6 were skipped. On `4331001`, 152 passed,
6 were skipped and 2 failed. One failed as root too, and `83f9d8b` mended it. In the other, a processor took 2.2 GB where the test
allows 0.4 GB; processors had just begun to size their caches from their machines.

### Two rules that were loosened after a run of `386ffc4`

Both have since been checked by somebody else. The first was too loose: any fault excused any log. A workstation's log must
now be named, as at first, and a job's may stay in the history only if a fault took what its save needed. The second stands.
Expelling a processor takes its authority away at once, so `EACCES` is the true answer, and no other error or cause is excused.

- Three killed writers' logs were missing after a fault of full disks. Their saves had been refused, so the mount had put them
  into the history, where the check did not look. Four runs aimed at it found 2 such writers in 659, with both logs whole in the
  history. The judge now accepts that if a fault overlapped the writer. Naming the log once there is room would serve users
  better, but a job may change no name after its end.
- A job on a processor that was being expelled got `EACCES` from its mount, and its outcome was reported as unknown. The judge
  accepts that one error, from such a job only.

## The runs of 0.2.0

A, B and D shared one 32-core VM with Linux 7.3 and much other work, and their servers' disks were in memory.

| Run | Servers, processors, workstations | Commit | Length | Faults | Operations | Result |
| --- | --- | --- | --- | --- | --- | --- |
| A | 3, 3, 4 | `4331001` | 411 s | 34 | 253,004 | Kept |
| B | 7, 20, 8, with three peaks of 40 s, scaled to that pool | `4331001` | 486 s | 48 | 338,993 | **[Two rules broken](#what-was-not-kept)**. One client also stopped early, by a fault of the check's own |
| C | 5, 6, 1, on nine VMs, with 2% loss | `cd861a4` | 203 s | 7: power loss to all servers twice, to one twice and to a processors' machine once; a partition; a pause | 155,613 | Nothing lost. **[One unexplained error](#what-was-not-kept)** |
| D | 5, 8, 4, with two crews of clients; not in the counts above | `e273cb3` | 216 s | 17 | 260,003 | Kept |
| E | 12, 700, 300, on a 32-core VM of its own, with three peaks of 20 s; not in the counts above | `386ffc4` | 203 s | 12 | 167,980, and 3.6 million calls of the peaks | Kept. Within its faults, one job's outcome was unknown and 271,798 calls were not sent |

[Porcupine](https://github.com/anishathalye/porcupine) agreed with the judge on A to D. It found the histories of
the names linearizable, in 441,697 operations, but for the one name in B that the judge rejected too.

The mount's and the sandbox's tests also ran as a user who is not root, and in part on Debian's Linux 6.1.
[The section above](#release-020) has those results, the earlier runs, and the bugs that they found.

## What was not kept

All of these have since been fixed or explained.

| Run | What happened | Cause |
| --- | --- | --- |
| B | A workstation's mount was frozen just after a `close`. The servers named its pending version, and others replaced that. When the mount woke, it named the same file again, over their changes | Fixed first for files with bytes, and then [for empty ones](lost-claims.md#an-empty-file-that-a-frozen-mount-named-late) |
| B | Twice, a killed writer's log on a workstation did not hold its bytes 90 s later | [Its save had timed out](lost-claims.md#logs-that-were-missing) |
| C | During the partition, SQLite on the workstation lost its lock, though it was on the majority's side | [The holder waited for a witness of its clock](lost-claims.md#a-lock-that-was-lost-on-the-majoritys-side) |
| Aimed at full disks | A job's `close` had returned, and the file then could not be saved. What the job printed afterwards was shown all the same | [Nothing held the output back](lost-claims.md#output-after-a-failed-save) |
| `system.promises`, on `2dec409` | Saves were refused with `no_space` although no disk was full | [Servers that kept restarting erased nothing](erasing.md). That was reproduced only in the simulator |
| The same | A dependant that was done again left one run where two were expected | The check ignored a failure of the first run |
| An earlier one, on `e966528` | A job truncated a file to two bytes, and the saved bytes were zeros | [A claimed directory's copy missed a version](lost-claims.md#the-file-of-zeros) |

## Making the short check steady

**The problem.** `system.promises` failed in most runs of the whole suite, each time on something different. One run takes minutes, so
single runs could not tell a rare fault from a mended one. Six 8-core VMs therefore ran it without a break while the fixes landed.

Three kinds of run were used. *Full* runs are the test's own command, with one crew or two, at a load average of 20 to 70. They judged
an eighth to a half as many operations as a run on 32 cores. *Aimed* runs have chosen clients and faults, for 200 s. Runs with eight random
kinds of client are counted with those; they leave the machine less starved, and so have other timings.

| Commits | Full runs that passed | Aimed runs that passed | The failures |
| --- | --- | --- | --- |
| `bb7cb0d` to `0b2d5c3` | 12 of 21 | 12 of 16 | Mostly output after a failed save |
| `6a335a3` to `df90cd5` | 24 of 24 | 99 of 105 | The lost lock twice, and four of the check's own |
| `d39f719` to `681177f` | 26 of 26 | 83 of 87 | The stale read, the two creates, and two of the check's own |
| `247345b` to `b95df8c` | 24 of 26 | 49 of 49 | The look that timed out, and a segment's error |

The last three rows hold 21 million operations and 13,864 faults. So 74 of the last 76 full runs passed, which is too few to prove
97 in 100. The one failure known from a 32-core machine in that time never showed on the VMs. The upgrade from 0.1.0, stopped and killed, passed
on `9875e93`, `df90cd5` and `b95df8c`.

### What was wrong with the product

| Bug | How it showed | Fix |
| --- | --- | --- |
| A job's output and later changes overtook a save that failed | The commonest. At first it seemed to need full disks, but a partition and an expulsion did the same | [Nothing follows a lost change](lost-claims.md#output-after-a-failed-save) |
| A processor died of a null pointer when a log's periodic save raced its own batch | Twice, on starved machines. Once the check crashed on the missing process, and once a later fault started the node again unnoticed. Only Linux's log showed the crash | `7340085` |
| A holder that had lost its lock still published its edits, over the next holder's | Once as a lost line, and once as a corrupt SQLite file with 15 rows lost. It took a cut during an unlock. Six runs of the faulty build with only those clients and faults did not show it again | [Operations are fenced while they wait](claims.md#a-change-that-outlived-its-lock) |
| A job read an old version 60 ms after another machine had replaced it | Once, by the new client that times a job's steps. The job had discarded a directory's grant, kept its names in Linux, and been dropped from the list of those to tell. A speed-up had brought this in an hour before | `247345b` |
| Two exclusive creates of one name succeeded | Once, in a partition. One's pending version was saved between the other's recalls and its reservation | `247345b` |
| A new call ended as "unknown" 7 s after the last fault | Once. The client's channel had the stamp of a member that was then recovering, and the group was over five minutes old | `db8a4aa` |
| A job's `mkdir` gave `EINVAL` as a server died | Once. The second plan met the first plan's claim | `e604a54` |
| A batch of 100 files ran out of time during a retirement | Once. Its uploads were renewed one after another | `2a6a8a1` |
| A look at a dead job's directory timed out, though only one server was ever down | Once. That server was killed three times in 8 s, and each leader counted the holder's 2 s of silence anew. Twice the stand-in had handed back just before its count was up | `b95df8c` |
| A new leader of the run service called an expelled processor's jobs lost | In the whole suite on 32 cores, and never on the VMs. The leader changed 130 ms after the expulsion, and the judge excuses `EACCES` only when the report names that cause | `95dba88` |
| After a start, `wick status` stayed unclean for up to 158 s, of the 180 s allowed | No failure, but most of a run's time. The first scrub read one chunk at a time | `0b2d5c3` |

### Where the check was wrong

- SQLite polls for its lock. Clients that had started kept another from its first step for three minutes, so they now wait for each other.
- An exclusive create may lose its name when its mount is silent for 2 s, as the manual says. That now needs a fault that cut off or froze the mount.
- SQLite says "readonly" if one `open` gives `EIO`, and "malformed" if a read does. The program asked the mount afterwards, and twice got a good answer.
  A first mend accepted "readonly" if the file was still writable, but no such guess is safe for "malformed". The program now watches SQLite's own system calls.
  Errors injected with `strace` gave both messages, and a file that is really damaged is still reported as such.
- The writer that keeps only a mapping wrote the same bytes before and after its `close`. A silent mount's file is rightly named at both points, and
  the judge saw one put take effect twice. The two now differ.
- Python's listing asks again for what follows its last name. A partition between the two calls made a later step seem to overtake an earlier one.
  Each watched directory now has a name that sorts last, so the rule is unchanged.
- Two crews kept up to 1.6 GB on each 3 GB disk on 8 cores, and saves stop at 2.4 GB. A faster machine could have filled the disks honestly, though none was
  seen to. Each crew now brings 3 GB.
- A processor restarted between a segment's read and the spawn that maps it, which then gave `invalid`. The segment had rightly gone, but the judge knew only `not_found` for that.
  It showed once more, in one of the three full runs that followed the table above. The error now counts as a failure that needs a fault.
- A node that died after the first look of a recovery was not recorded.

### What was added

Jobs now also write in directories that they share, and time each step on the contended names, which tries the claims on single names. Declared
outputs may be in two directories. Name groups are added, alone and during a fault. The repeated reads of the other clients already make a
server's shards reuse replies.

On separate machines the judge knew of no faults, so any call could fail. The faults could have been read from whatever applied them, but each
tool has its own log and its own clock. Instead a witness on each machine sends ten beats a second, and dies, pauses and is cut off with its nodes. A starved witness
would excuse too much, so compare the number of silences with the number of faults.

### The sums of those runs

They cover the 317 runs of the table's last three rows.

| Promise | Withstood |
| --- | --- |
| 1. A call ends in success, a definite error or "unknown", and never runs twice | 1,465,609 calls to services that log each execution |
| 2. A saved file is on two disks, and reads give its bytes or an error | 965,065 saves; 166,498 files and 40,935 directories read back by new processes |
| 3. Name changes are atomic and versioned, and never seen stale | 953,460 puts, batches, renames and removals of a few names, and 8,470,101 reads of them; 318,427 tries at crossed moves |
| 4. Forgeries are rejected, and restrictions hold | 638,172 uses of forged, restricted or revoked capabilities, with warm caches |
| 5. A moved service is reached within 5 s, and never the wrong object | 161 moves of a service and 185 of every server; the slowest caller took 3.99 s |
| A queued job survives, starts at most once for each attempt allowed, has its output named when it ends, and changes nothing afterwards | 49,937 jobs, a fifth of them killed or timed out while writing |
| A killed writer leaves the old version; its draft goes into the history, and its logs stay | 95,482 deaths, of which 60,297 had logs open |
| Declared outputs change together, and only once the job has succeeded | 30,156 jobs, three in five of them made to fail; 297,433 looks from another machine |
| Nobody can tell that a job's changes are committed behind it | 45,677 jobs watched through their output and timestamps, in 1,183,996 looks; 25,808 jobs of 150 random changes, compared with a local disk; 57,442 jobs that timed each step on contended names |
| A lock excludes others, its taker sees the last holder's writes, and a holder that has lost it changes nothing | 60,878 programs of four turns with `flock` and `fcntl`, from mounts and jobs; 24,788 programs or jobs that inserted into a shared SQLite file |
| A removed user can do nothing | 9,454 removals, about half of them after the home had been moved; 75,064 tries through caches, mounts and noted capabilities |
| A processor's cache and profiles show a job nothing of another user's, and serve no revoked file | 43,704 jobs of two users with the same command and paths; 21,397 revocations under a running reader |
| An owner gets back what a restricted holder moved or a mistake removed, and versions never repeat | 52,650 renames, moves, restores and revocations of sealed files |
| A counted limit is never exceeded | Up to six counts a second of the living tasks, in every run that had this client |
| A service on the pool is never doubled, and keeps what it has synced | 234,234 calls; 2,294 moves by draining |
| Dependants run when, and only when, their parents have succeeded | 27,858 kills, destroys, skips and retries in a failed family; 12,983 plain dependants |
| Each frame runs once, and a file from peers has the saved bytes | 3,567 jobs of six frames that read one 9 MiB file |
| Appends from several mounts are all kept, and one exclusive create wins | 391,137 appends, and as many exclusive creates |
| A listing is complete, and a sealed tree never changes | 20,382 trees sealed, and read after their originals had grown |
| A segment gives what was written to it | 73,761 segments, read by a client and by a spawned process |
| Servers join, retire and are expelled with no loss; an expelled processor gets no work; a foreign disk is refused untouched | 556 joins, 371 retirements, 185 servers and 423 processors expelled, and 186 foreign disks |
| Name groups can be added while the cluster runs | 312 additions, 163 of them during another fault |
| A planned restart, a retirement, an added group or a wrong wall clock fails no call | 702 of them |
| A call fails only while a fault takes what it needs, or within 5 s after | 13,864 faults |
| The cluster recovers unaided, and `wick fsck` finds nothing | Every fault |
| An upgrade from 0.1.0 keeps everything | Two loaded clusters of five servers and 50,000 names, one stopped and one killed; 1,491 files and 261 directories read back |

## The hour on separate machines

It ran on `df90cd5`, which lacks the later fixes above, with 2% loss on every machine. Twelve 4-core VMs had a server each, seven 8-core VMs
had 100 processors each, two had the workstations and made the peak, and one recorded. One server and one VM of processors were spared, for the rule `levels`.

There were 117 faults, about 30 s apart: power loss to a server, to eleven servers at once (12 times) or to 100 processors; pauses; and partitions. Power loss killed
the programs and dropped what they had not synced. The witnesses reported 118 silences; the extra one was not traced.

The judge read 2,871,534 operations, and every rule held but `levels`. `wick fsck` found nothing, and no file was short of copies. Each third began with 240 s of the peak.

| Peak | Jobs that succeeded; whose outcome was unknown | Calls answered; not sent |
| --- | --- | --- |
| 1 | 7,998; 2 | 13,996,018; 404,193 |
| 2 | 8,000; 0 | 14,397,161; 0 |
| 3 | 7,997; 3 | 14,004,978; 393,889 |

The first and third peaks each met a power loss to eleven servers, and a fault excused every failure.

Porcupine ran out of time on whole histories of 210,000 operations a name. They were therefore cut at quiet moments, leaving out the unknown puts that
nobody had read. It found 646 of the 647 pieces linearizable, in 1,294,027 operations. In the other, a removal had taken such a put, so the fault was in leaving it out.

| Memory, MiB | First third | Middle | Last |
| --- | --- | --- | --- |
| The server | 228 | 239 | 247 |
| **The busiest processor** | **51** | **64** | **76** |
| 98 quiet processors, mean | 36.6 | 39.8 | 41.3 |
| 300 workstations, mean | 19.9 | 20.0 | 20.0 |
| 13 mounts, mean | 19.3 | 20.0 | 20.3 |

`levels` had three breaches. The busiest processor's heap held about 3,530 ended processes at the end, counted by their vtables. That is how many the client
`tenants` had spawned and never destroyed, and a processor remembers 4,096. So the growth is probably bounded, but the hour ended before it could show that. Two quiet
processors went from 22 to 39 descriptors. The one that was looked at did so in one step and stayed there, near the mean of the others.
The server's disk grew from 225 to 281 and 340 MiB, just within the rule.

## Nine minutes at 1,012 nodes on one machine

    check.py FOLDER --servers 12 --processors 700 --workstations 300 --seconds 540 --peak 60 --spare s0 p0

This ran on commit `1f050b0`, beside builds and other tests. It applied 28 faults, among them a power cut to all servers and a move of all
servers. The judge read 398,458 operations and found no breach. Each of the three peaks had 3.6 million calls, and none failed. Of their
6,000 jobs, 77 were refused for full disks and 4 had an unknown outcome, all in the second peak and all excused by a fault.

## Release 0.3.0

**The problem.** The check judged nothing that was new since 0.2.0. Its servers had one disk, it never took two away, and it knew no recovery, rekey,
upgrade or fleet. Its jobs read whole files, looked into no sealed tree, and never repeated a command, so they had no habits. No mount ever died.

All that was added is behind `--long`. One failure of `system.promises` fails the whole suite, and the new faults have had too few runs to be called steady.

| Question | Chosen | Why |
| --- | --- | --- |
| When may two servers be destroyed? | The clients rest until `files_short_of_third_copy` is 0, and go on once the archive has been read from the survivors | Under load some file always has two copies. Excusing its loss would have loosened every rule that reads a file |
| Is a third copy on its disk once it is listed? | All servers lose power as soon as `stat` shows it, and the disks are searched | A read would be served by either other copy |
| Is a desk's change durable at its return? | Its mount is killed amid a run of changes. The tree must equal a local disk's after the calls that returned, or after one more | The local disk does its part afterwards, since a pause between calls would keep them from sharing commits |
| How is a late reply met? | Twelve busy mounts are cut off at once, mostly one way, while another machine takes their locks and names. A search looks for an order of the calls | A random partition catches about one call of each client. A round catches twelve, in 6 s |
| How is a recovery that loses changes judged? | Last, with a load and a rule of its own | Every other rule would rightly object |
| Did the load take the shortcuts at all? | The nodes' counters must show bytes from peers, bound trees, guessed names and changes behind a job | Otherwise a rule passes for want of work. Mounts report no counters, so a desk's shortcuts are not shown |
| Is a missed time the machine's doing? | The record has the share of each second in which a server waited for a core. It excuses nothing | In most runs here that was 60 to 75% for the worst server, and no time was missed for it |

### What it found

Four long runs on 3, 5 and 12 servers applied 157 faults. They found two stalls and no wrong answer that staging had not. Reading the code and staging found the rest.

| Bug | How it was found | Afterwards |
| --- | --- | --- |
| A `close` returned 0 and the old version stayed, if the mount lost a lock between the servers' accepting the file and their reply | While staging the next one, four closes gave no error although their files were not saved. Alone, 10 of 12. The cut-off mounts were written for it, and showed it in 4 of about 560 | Fixed |
| After a recovery from backups, the frozen holder of a forgotten lock could change files under the next holder | Staged, since a lost lock is refused only by a mark that the recovery never wrote. One try in four | Fixed |
| After a recovery from backups, versions repeated if a leader's clock had ever been ahead | Read: every counter skips ahead but this one, which relied on the clock. 24 names of 24; then a long run too | Fixed |
| The last close of an empty exclusive file succeeded after another machine had taken the name | Read and staged | Fixed |
| A server from before a recovery waited for ever if one that had joined since led a group | A long run gave it an old disk | Fixed |
| Removing a dead desk's tree waited 2 s for each directory, several in one call, which timed out | A long run, twice | Open |
| A draft is in no history if its directory's capability is revoked before the close, which does fail | Staged | Open |
| A save of 70 MB through a mount gave `EIO` after its 8 s, with one of three servers down | Once, in `system.promises`. The other clients did 1,000 operations a second meanwhile | **Not explained.** 196 staged saves passed, some after restarts, moves, pauses and 30% loss |

These were staged and held: a frozen job across a recovery from backups, old disks that were put back during a rekey, an append to a file whose first two
holders were dead, and the loss of two founders just after a cluster had grown to five.

Servers log "mended blob" every few seconds under this load with no damage at all. We take those for reads that reach a holder just before a small file does, but did not show it.

### Where the check was wrong

- A destroyed file in a sealed tree gives `ENOENT` if the job's own mount answers. The program took only `EACCES` and `ESTALE` for a refusal, and crashed.
- A rekey starts every node with the command's own release, so it finishes an upgrade that was half done.
- When a run is stuck, the judge reads the record while the clients still write it. Reads in its last second then seem to give what was never written.
- The interrupted rekey killed servers that its command had already told to stop. That crashed the last run on three servers, which was not repeated.

### The last check of 0.3.0

It ran on `cce6b9b`, at a load of 80 to 175: 46 faults and 416,446 operations on three servers, 49 and 333,111 on five, and 25 and 419,199 on 1,012 nodes. Nothing was lost, and no answer was wrong.
In each, two removals of a dead workstation's tree failed without excuse, as did 587,618 of a peak's calls in the last. That large run was:

    check.py FOLDER --long --servers 12 --processors 700 --workstations 300 --disks 1 --hold 6 --seed 3 --seconds 420 --peak 90

In its third peak, the calls that were held back rose over 5 s to all 60,000 a second, and ended after 12 s. Eight servers had paused 15 s before, two name groups had just been
added, and a processor joined and another was expelled meanwhile. The worst server waited for a core for 72% of those seconds, and for 77% of the minute before, in which no call
failed. The check's own clients did more than before, so the servers' starvation does not explain it. The benchmark's own share of the cores was not recorded.

### The last check of 0.4.0

[The manual](../docs/promises.md#the-last-check) has its counts. The large run had the command above. Its six breaches were not all traced: five failed calls of the pool's `counter` service fell in the first peak,
while only a fleet's machines were being harmed. The service moved three times or more, although no processor was logged as silent.

Before the last fixes, an independent check ran the small ones on `655e3645`: 41 faults and 264,599 operations on three servers, and 48 and 345,312 on five. They found [an emptied file](bugs/lost-locks-holder-empties-a-file.md)
and [a fault of the check](bugs/long-check-left-a-service-paused.md). Both left out the upgrades, in silence, since `build/next` had not been built.
Its own load and checker then found no breach in 617,045 calls under 92 faults. By its count, about 120 of the 232 promises that it was given have no rule in this check.
