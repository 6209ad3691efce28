# Folders that other jobs are writing in

**The problem.** Studios keep scripts and sources beside their outputs. Such a folder changes too often to be leased whole, so each `stat` of it, each listing
and each look for an absent name was a round trip. A Python that starts in 120 ms took 482, with 76 waits. A prefetch also gave up on any folder in which one name
was claimed, and on all below it.

| Option | Verdict |
| --- | --- |
| Lease it whole anyway | Each writer waits for every processor that has ever looked |
| Lease it whole for a short while after each look | Ending such a lease needs Linux to drop every name, which waits behind any create in the folder. Waiting that out keeps a node listening for half a second |
| Lease the absence of every name that does not look like the outputs | No notices at all, but it does nothing for the time or for listings, which Python needs. Random temporary names spoil it |
| Show an isolated job the folder as it was at its start | No round trips, but it is stale: a job can tell by the clock |
| Always give the present as the folder's time | Python then lists it for every import |
| **A mirror, with one notice and a catch-up** (chosen) | One round trip for each change while the job is looking. Each notice is paid for by a call that the reader would have made anyway |

Only the last was built. No design gets to zero while another job holds a claim there, since a listing must ask that job whether it has closed its file.

**A wrong guess.** At first a mirror did not answer for directories and symlinks, so that paths through them would get leases that Linux can use. `ls -l` of 2,000 symlinks
then made 2,005 calls. Now any name gets its own lease at its ninth use.

**A trap.** A cover cannot end when its notice is sent. A second change, to another name, would be acknowledged while that notice was still on its way.
The tests catch that bug when it is planted. They also catch a reply that a notice has overtaken being trusted, and a node's own change being missed.
