# What showed only on separate machines

Release 0.1.0 was tried on 23 virtual machines with 2 cores each, installed from the Debian package. Their network had an
MTU of 1,500 and a round trip of about 2 ms, and its tunnels took twice as much of a server's processor as Wick did. The
trial followed tests on loopback and in namespaces, all of which passed.

## What it measured

With five servers, a workstation saved files and ran jobs for 80 s. Meanwhile one server lost power, two were cut off, all
five lost power together, three were restarted and one was destroyed. None of 3,811 saves, 501 compiles and 17 renders
failed or was wrong, and `wick fsck` found nothing.

With 12 servers, 1,000 nodes on 11 more machines and 2% loss, two runs at the studio's peak kept up and nothing failed. Job
overhead was 123 and 122 ms at p50, and 462 and 353 ms at p99. Each job shared two cores with 100 nodes and a generator of
calls. It was not profiled.

## Joining

`wick join -` failed on every machine. It opened `/dev/stdin`, which after a change of user is someone else's
pipe; no test had piped a ticket across users. It now reads the descriptor that it was given.

A small file saved to a cluster that still had one server waited out its timeout and ended as "outcome unknown":
the server took the missing second copy for a passing silence. It is now refused at once.

## Overload

With the build of commit `9b3e872`, a server that fell behind stayed behind.

| Load | Result |
| --- | --- |
| 5 servers, 25,000 calls a second from 1,000 nodes | All served |
| The same at 60,000, for 12 s | 8% served. The two servers looked at had each dropped 2.1 million datagrams, against about 144,000 calls offered |
| 6 servers, 16,000, half a minute after three had joined | A quarter timed out at 3 s; 24,000 to 40,000 were then all served |
| 12 servers, 60,000 and 2,000 jobs a minute | Leaders changed again and again, 13% of calls and 202 of 500 jobs failed. Calls alone were served at 120,000 |

So most of what a full socket received was resends, and they crowded out the replicas' own messages. The cluster
recovered whenever the load ended.

A later build, which includes `284a9c2` ("Refuse only a lasting backlog, and serve held calls in order"), passed
the last load twice, the first time with no datagram dropped at any server, and served 220,000 calls a second. Every
node was restarted for that upgrade too, and no rate tried was beyond it, so this does not show that the collapse is gone.

It was not gone. [The cause](collapse.md) was found later, on one machine.

## On 62 machines

Twelve servers had 4 cores each. Ten machines held the 300 workstations and forty the 700 processors, with 2 cores each.
The collapse was gone: nothing failed at five times the jobs and the calls together, nor at 900,000 calls a second. The
first runs of the peak gave job overheads of 48 and 41 ms at p50, and 190 and 150 at p99.

We logged every call and FUSE request on all 50 machines, and read single jobs from start to end. A median render spent
about 45 of its 87 ms storing its megabyte twice, since the tunnel gave a processor's machine about 40 MB/s. A median
compile spent 17 of its 42 fetching its source and headers, and 7 saving. The log also showed that
[a few machines ran most of the jobs](placement.md#machines-first), which no run on one machine could have.

So the processor's link seemed the thing to spare. We had the holders relay a short file's chunks, as they do a long
one's, and sent the last chunk without waiting for the others
([patch](separate-machines-relayed-frames.patch)). One run of 15 s each, in milliseconds:

| | Renders' p50 | Renders' p99 | Overhead p99 at five times both |
| --- | --- | --- | --- |
| Both copies from the writer (kept) | 87 | 160 | 530 |
| Relayed | 91 | 160 | |
| The last chunk at once | 85 | 160 | |
| Both changes | 82 | 140 | 780, with the log on |

The guess was wrong: the second hop costs what the first saves. Under load a relayed chunk also outlasted the writer's
patience, which then sent it to other servers too.

At five times the load the tunnels are the limit. They took 120% of a core on a server where Wick took 80%, an empty
call took 5 ms in place of 1.8, and a job that never left its workstation had a p99 of 160 to 230 ms.

We then gave the 50 other machines 4 cores each, expecting that to meet the target. The control's p99 did fall to 30 ms,
but the servers' loops were now full, and five times both was far worse: a p99 of 5 to 21 s. We suspected the commits made
in between, and ran an earlier build on the same machines. It gave about 4 s too, so those hosts were slower or busier. A profile of a
full loop was flat: 30% in system calls, and no handler above 7%. A second loop for each server is the step that remains.

**Measuring went wrong three times.** Percentiles were first taken for each machine, with 100 jobs in each, so reports now
carry counts that add up. Fifty generators staging their inputs on three servers were late for their common start, and
overlapped the next step. And the first rates after three servers were retired were poor (66,000 of 100,000 calls a second,
against 98,000 two minutes later); we put that down to the copies being evened out, but did not confirm it.

## 40 million files, 5,000 nodes and five times the peak

These used the real programs' mix, at 2% loss, with one run of 15 or 20 s each. The machines were virtual, their hosts took up to
half of some machines' time, and every packet went through a tunnel. So compare the rows with each other, not with one machine's.
The last column is a server's whole processor time divided by its calls. It includes files' bytes, spinning and upkeep.

| Servers | Load | Jobs' overhead: p50, p99 ms | Calls' p50, ms | µs a call |
| --- | --- | --- | --- | --- |
| 12 of 4 cores, holding 40 million files | The peak, 1,000 nodes | 355, 1,557 | 7 to 17 | 130 to 410 |
| | With inputs and calls drawn from all the files | 433, 1,694 | 13 to 33 | 200 to 270 |
| | 5,005 nodes, with no long tasks | 220, 852 | 2.5 to 6 | 110 to 350 |
| | 5,005 nodes, with 4,000 long tasks | 482, 9,841 | 2 to 8, but seconds from two machines | 110 to 320 |
| 12 of 8 cores, new | The peak, with no long tasks | 160, 920 | 3.6 | 110 to 200 |
| | Five times the calls: all served | 320, 1,400 | 8.1 | 37 to 83 |
| | Five times both: 64% of the jobs and 82% of the calls | 9,400, 18,000 | 48 | 53 to 118 |

At five times both, no server's first loop was above 64%, no server asked for a gap, and no leader changed. Each received 50,000
to 82,000 packets a second, and the machines were a quarter to a half idle. We take the tunnel, which has one thread, for the limit,
but did not measure it. Jobs ran slowly, filled all 700 slots, and then spent 6 s in the queue. One of 2,500 failed.

With 4,000 long tasks, the slow jobs all ran on two machines that had 523 processors each and were saturated.

**An idle node costs the same in a larger pool.** A processor used 0.35 to 1.0 ms a second and sent 2.7 to 4.0 packets among 1,000
nodes, and 0.27 to 0.81 ms and 3.1 to 3.7 packets among 5,000. The run group's leader gets a pulse from each.

**The files** had 32 bytes each, and loaded in 15 minutes. A server then had 3.7 to 5.6 GB on disk and 650 to 720 MiB in memory.

- Loading first ran at 8,000 files a second, and we blamed pacing. The benchmark dropped each draft at once, so its node saw no other
  saves in progress and left every file to the leader. Keeping the drafts gave 45,000 to 50,000.
- The scrub slept half a millisecond for each file, which kept a server's first loop spinning. It now works in bursts.
- Once the map named the ports of groups that might be added, each node kept channels to all fifty. Servers had 50,000 to 76,000.

**Files were lost, by an upgrade between two unreleased builds.** The second computed versions differently within one format. Each
member replayed a different stretch of its log, so the members came to number their files differently. Settlements name carried files
by number, and so gave them other files' holders. Whenever such a member led, even for a second, audits erased what it did not
list. Some dozens of small files lost both copies. We first took the audit's "missing" for a harmless race with carried files, which
are in fact not listed. Logging each erasure showed that all came in the seconds after a restart. Nothing in Wick noticed that the
members differed, and while a file cannot be restored the audit runs without pause, at about half a core.

**A starved machine.** One run on a single machine whose host gave it little time reached latencies of 17 s. Its 660 jobs made 10,585
calls to ask where files had gone, one for each late chunk. A file's chunks now share one such question.

## The tunnel's own limit

**The question.** At five times the peak each server received 50,000 to 82,000 packets a second, with its loops a third idle. Was that all that
the machines' network can carry? Only such machines can say, and three are enough: two send plain UDP at fixed rates, and one echoes it.

The echoing machine had 8 cores and the senders 4, with an MTU of 1,500. Each rate ran once, for 2 s.

| Offered to the one, each second | Echoed, of 200 bytes | Each sender's p50, ms | Echoed, of 1,252 bytes | Each sender's p50, ms |
| --- | --- | --- | --- | --- |
| 50,000 | All | 2.4; 2.5 | All | 2.7; 1.4 |
| 90,000 | All | 2.4; 2.1 | All | 2.0; 1.3 |
| 140,000 | All | 2.9; 3.2 | 137,000 | 6.8; 2.4 |
| 240,000 | 198,000 | 613; 5.0 | 138,000 | 473; 16 |

So the guess was wrong for the servers: on these hosts a server's tunnel carries nearly twice what it did then, with no queue. One sender's own tunnel
gave way between 70,000 and 120,000, so a machine that holds many clients may have been the limit. Those hosts were also busier, and two peers are
not twenty-seven. Wick was not run again there. [On one machine](outages.md#on-a-real-machine) it serves nearly nine tenths of that rate of calls.
