# A clock that stops

**The problem.** After QEMU's `stop` and `cont`, a mount read an old version four times in ten. The guest's clock had stood still, so
its leases seemed to have time left. A leader, a user's service and a permit cache had the same fault.

**The choice.** Every packet already carried its sender's clock. A leap in a server's clock, beyond what its echoes allow, voids
every lease that this machine holds. These were considered and not built:

- *Move the loop's clock on by the lost time.* Every lease would then expire with no further code. But a clock that runs fast is
  unsafe for whoever grants a lease, so one lying peer could break a promise. Voiding only ever costs time.
- *Believe clients too.* Anyone can be a client, and could keep a leader without a lease for good.
- *Compare wall clocks on new channels.* No promise may depend on them.

**New channels** are the hard case, because nothing on them tells how long the machine stood still. Their calls wait until a server
that granted one of the leases has been heard. That server is pinged as the hello arrives, so the check overlaps the handshake.

**Jobs.** What a job reads between the resume and the first packet may be stale. So the attempt is lost if a stop is noticed, and its
exit waits for one packet from a server. That costs up to one round trip for each job.

**What went wrong.** At first a witness had to be older than the request for the first lease. The channel that carried that very
request did not qualify, so founding a cluster took 1.4 s instead of under 0.5. The tolerance is a tenth of the time between
packets, not the 2% that leases allow, because chrony may hurry a clock by a twelfth and a false alarm ends jobs.

All of this has been tried only in the simulator (`tests/run/stopped_clock_test.cc`).

## What a job makes before the first packet

Failing the attempt was not enough. In the simulator, a job that had read a stale name still saved an undeclared file, and its
printed line was kept in its log. Now both wait at a gate until a server has been heard, and a noticed stop shuts it.

- *A ping for every print* was not built, because a talkative job would ping without pause. Output is held until somebody asks.
- *A deadline on the server's clock in each change* would save the ping before a change that is made while the job runs. It was not
  built: a server would have to refuse a late change, yet still answer a resent one that it had committed, also after a change of
  leader. The ping's cost has not been measured. Changes that are committed after the exit need none.

One test had relied on a change being sent to paused servers. Under a running lease it now stays at the gate and fails definitely.
