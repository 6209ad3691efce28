# Services on the pool, and limits that hold

**How a job reaches a service.** A job has no network and no login. Relaying Wick's packets out of the sandbox would let any
client library work, but that library would need passes to locate and register ports, which is a copied login. So the
processor acts for the job, behind a Unix socket with a protocol small enough for any language. The price is that C++
services, which are built on the kernel, cannot use it. The socket is shown to the job as a segment, so the sandbox needed
no change, and jobs without a gateway pay nothing.

**Within 5 s.** A processor is given up after 8 s, which is too late. Shortening that for all would lose long renders to
brief stalls. Only processors that run services are probed, and only their services are moved, after 1.5 s. A wrong guess is
safe because of the fence and the port's lease. A service takes no slot, since a full pool would otherwise hold it up for
as long as a frame takes.

From a kill, a pause or a partition of its processor until the Python licence example answered with the right count, at 2%
loss and a 1 ms round trip, took 3.1 to 3.4 s in 12 trials. About 1.5 s is the silence and 1.5 s the port's lease. An
earlier 12 trials had three of 7.3 to 7.4 s. The dead instance's claims on names were suspected first, wrongly: the new
instance had not even registered its port. Those trials ran before readers stopped waiting 4 s for a silent peer that had
cached the same program, and that change removed them.

**Counted limits.** Counting the stored placements makes a limit exact across changes of leader. The hard case is a
processor that is cut off, whose task goes on holding a real licence. Freeing its units when it is given up exceeds the limit,
and keeping them until it returns loses them for good if it is dead. So such tasks run under a lease of 30 s, and their units
are withheld for a little longer. The price is that they, unlike other tasks, do not survive a longer outage of the servers.

**A wrangler's right** is a mark on the account in the run group, and not a new kind of pass. It can then be given and taken
away without a new login file, and it ends with the account.
