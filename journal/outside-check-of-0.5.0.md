# The outside check of 0.5.0

## Method

The checker wrote none of the code, and changed none. [Random faults](outside-check.md) have long found little, and ran separately. So for each promise that is new since 0.4.0 it read the code, guessed how that could be wrong,
and staged the case on real processes. Each script recorded what its clients sent and got, and compared that with a model or with the same calls on a local disk. Clusters had 3 or 5 servers and up to 4 processors, on 4 shared cores.

## What it found

| Bug | How | Outcome |
| --- | --- | --- |
| **A tree that was over its quota flooded the servers.** 120 refused frames of 900 KB took 8 GB of disk and 150 MB of a processor's memory, and refilled the tree once it had been emptied | The report promised the bytes to the history, but the totals did not rise. Each draft was being stored again every second | Fixed. 24 such frames now leave 88 MB, and no retries |
| After that fix, each refused line of a 20 MB log left a whole copy in `/var/tmp`: 601 MB for 30 lines | Asking where the refused bytes now went | Fixed. A refused edit still leaves a whole copy |
| A job crashed if it sought in a memory stream whose buffer had exactly 256 KiB | The library knew its own buffers only by their size | Fixed |
| A member who is left with one folder keeps the show through a link that they had made there | Staged | Open |
| A lead's retry brings back the owner's cancelled dependants with the whole root | Reading who sets the mark on a task | Open |
| A reserved folder came back unreserved from a rollback or `restore -r` | Staged. The manual's editor found it too | Fixed, unless it has left the history |
| After a fix for jumping clocks, `wick changes` told a cluster of 0.4.0 that its capability was bad, and not that it needed the upgrade | Running the new command against old servers | Fixed |

None of them lost a saved byte or gave a wrong one.

## What held

| Promise | Case | Size |
| --- | --- | --- |
| A job's stdio is the C library's | Random reads, seeks, writes, pushbacks and mappings on `r`, `r+` and `w+` streams, against a local disk | 145,922 calls, and 7,570 hits in the stores |
| Tiles are the saved bytes, of one version, and the user's own | Two users ran one command. Every 512 bytes named their user, file, version and place. Textures were replaced, edited and locked, while nodes were killed and paused | 240 frames: 79,442 hits, 1,424 pushes, 7,150 parts from mates |
| Pages that are given ahead are current | A library was replaced, overwritten or edited between runs, and a job cut or edited its input first | 50 jobs, 600 chunks |
| `..` gives `ESTALE` above a folder that has been moved | 14 ways to enter and move, on a plain mount, a shared one and with the index; and a job | 45 cases |
| Leases that are renewed together show no old name | A read followed each save, after pauses about as long as a lease | 485 reads, under 77 faults |
| Moves make no cycle, a snapshot is one instant, a follower misses nothing, and totals are exact | The same runs. Six folders moved into each other, once within a group and once across six | 31,761 renames, 173 snapshots, 10,862 saves |
| A server catches up from the archive | It missed 150,000 changes, a snapshot and a revocation. It or its source was killed as it came back | 4 rounds. In 3 it then led the group, and answered |
| A revocation ends everything | A job and a mount held open files, a mapping, a log and a folder. Readers were paused or cut off, or leaders, all servers or the command killed | 20 revocations, 24 tries after each |
| An artist changes nothing that is reserved | Hard links, open files, running jobs, outputs, restores and noted capabilities | 34 cases |
| A lead's retry gets nothing else | About 25 calls, also with a restricted capability and after a restart of all servers | |
| Backups and rollbacks survive kills | All servers or the command died during each. One backup was paused for 130 s while its files were removed and forgotten | 4 backups, 1 whole restore, 5 rollbacks |
| The rules for files and for jobs | One or more cases for each, on two mounts and in jobs, with lost and frozen processors | 31 cases |

### Against a local disk

This took about 25 minutes of running in all. Each script ran on a local disk, on a mount, on a mount with its index, and three times as a job. Another mount then read what it had left.
There were 27, of git, SQLite, make, CMake, Ninja, ccache, four linkers, rsync, tar, editors, Python, NumPy, Java, Node, e2fsprogs, POV-Ray, gcov and the shell. Three differed:

- Root's `tar` cannot link into a read-only folder in a job. Nor can it on a local disk without its privileges.
- A job reports its held file, as the manual says.
- `tail -F` often showed a line that was written just after a rotation, where on a local disk it had let the file go. We took that for a race in `tail`.

Then 31 ordinary commands were drawn at random, and each ran on one of two mounts or as a job, and on a local disk. All 5,437 steps gave the same output.

### The scripts of 0.4.0's bugs

Of 44, 39 pass. One needs Blender, which was absent, and one runs a benchmark, which was left out. Three still fail, and the manual lists each: holes count as used space,
a job cannot `chmod` a file with hard links, and no space comes back while a group is down.

## After the last fixes

Every change to the product from `90f9c263` to `ea271f06` was read, and these were staged against them. None gave a wrong answer.

| Change | Case | Size |
| --- | --- | --- |
| [Turns on a server's way in](crowded-saves.md) | 20 saves at once into links of 200 Mbit/s. One link was slow, a holder was paused or killed, packets were lost, writers were stopped or killed, or half were of 0.4.0 | 16 waves. Every writer that was not killed saved its bytes |
| Reads that wait on their shards | Files were revoked under six readers, while followers were paused for about a lease, or the leader paused or cut off | 214 revocations, 160,627 reused replies, 69 faults |
| Sweeps, and no reads in the background | The two users' frames again. And cold reads under a rain of handled signals, beside readers that were killed | 240 frames, 24,020 swept tiles; 6 jobs |
| Changes are listed whatever the clocks say | A retention of 8 s, one follower that kept up through a restart, and one that was paused | The first heard all 301, and the second failed loudly |
| A snapshot's pause starts from the last | The run of moves and snapshots again | 67 snapshots, 27 faults |
| The others | The cases of stdio, dots, revocations, reservations, leads, retentions, the rules and the local disk again | |

## Wrong guesses

- The descriptor's offset after `fflush` differed from a local disk's in 1 call of 8,000. That was only after `ungetc` of another byte, where glibc 2.36 leaves it at its buffer's end on any disk.
- The check's backup once seemed to have dropped a dead link. A revoked link and a revoked file both come back revoked.
- 27 runs of the random commands differed at a step that printed object files. The script had turned their carriage returns into line ends on one side. With hashes none did.
- Three runs against the shards' waiting reads passed without one reused reply, since a server with three cores reuses none. Only the counter showed that.

## Not checked

No mate lied, since only the simulator can stage that. No push met a processor's death at the worst instant, and none of this ran on Linux 6.1 or on separate machines. Nobody ran Blender, FFmpeg or Samba, or moved a clock under `wick changes`.
