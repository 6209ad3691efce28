# A crowd that reads one file

**The problem.** When 200 processors read the same cold 100 MB, two holders must not send 200 copies.

**The design.** Every reader asks a holder for every chunk, so permission is checked in one place, but after the first
two it gets the addresses of earlier askers instead of bytes. Tracking each chunk, not each file, means that a peer
named is sure to have the chunk or to be fetching it, and that waiting can form no cycle.

**The first version collapsed.** It made a binary tree in order of arrival, read 64 chunks ahead, hedged after 500 ms and
went back to the servers after 5 s. It passed in the simulator. With 200 real processes on an overloaded machine,
12,800 chunks could be in flight, and by all signs queues passed for death: a reader that suspected its peers went
to the servers, which made everyone slower.

| Version (2% loss, 32 shared cores) | Load average | Time | Copies sent | With 20 readers killed |
| --- | --- | --- | --- | --- |
| First | 208 | 73.5 s | 63.1 | 15.5 s, 8.4 copies |
| Present | 147 | 8.7 s | 2.5 | 5.8 s, 2.4 copies |

Three changes went in together, so their shares are unknown. A node that has been referred keeps only 12 chunks in
flight. Its patience follows the longest recent wait. And it is given the askers whose ports are nearest to its own, so
it keeps to a few neighbours with warm channels.

**No second layer of encryption.** The starting design had peers encrypt chunks under a key from the read check.
Channels are encrypted already, and a peer learns a file's name only from a reader, after a holder has verified that peer's
own capability, so it could read the file anyway. Only the name is derived from the check.

## Dead peers, and crowds that are none

**The problem.** A processor that had read a file and restarted stalled each later reader for 4 s. The holder named anyone who
had asked in the last minute, a peer that was waiting for the chunk could not be told from a dead one, and the holders were asked
only after the peers' whole deadline.

**The cure** has three parts. The holders are the last candidate in the race among peers. A quiet candidate, peer or holder, is
probed by a small call that overtakes bulk, and is late after three round trips without an answer. That was chosen over having a
peer answer "expected", because it also covers one that is slow to send, and holders too. The round trip is the longest lately
measured, since the first version above died of taking queues for death. And referrals are made only while a crowd is reading.
The reader of a 12 MB file after two such restarts now takes 90 ms in all.

**What counts as a crowd** took three tries. 32 processors read 50 MB, with and without three of them being killed, twice, at load
averages of 100 to 120:

| Rule | Chunks in flight | Seconds | Copies sent |
| --- | --- | --- | --- |
| Anyone in the last minute (7bee117) | 12 | 1.6 to 6.7 | 2.2 |
| Three readers within 100 ms | 12 | 1.2 to 2.0 | 2.4 to 3.1 |
| Five newcomers in 20 ms, or ten readers | 32 | 1.3 to 2.4 | 5.3 to 5.9 |
| Four newcomers in 50 ms, or six readers (kept) | 32 | 0.9 to 1.5 | 2.3 to 2.8 |

The second failed at the studio's peak on 1,012 nodes. Cold jobs that merely overlapped were sent to each other, and a tenth of
those fetches took 300 ms or more while the holders' loops were 40% busy. The third let a third of the file go to each of the first
nine readers. With probes, a wider window no longer looks like death: four processors read 1.26 GB in 3.1 to 3.5 s with 12
chunks in flight, and in 1.9 to 2.1 s with 48. The kept rule has not been run on 200 processors.
