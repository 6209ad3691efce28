# At the peak, calls are slow or fail for up to 10 s after most servers restart

**Found by** the outside check of release 0.1.0, at 1,012 nodes.

**Symptom.** The last slow call ends 6.8 to 9.4 s after eight of twelve servers have started again, where 5 s are promised.

**Cause.** Not known.

**Fix.** Open, and not attempted. It shows only at full size, on a machine that runs nothing else.

**Cost.** None.

**Test.** The benchmark's `restart` scene shows it. No test does: the simulator's
`Overload.EveryCallIsServedSoonAfterMostServersRestartTogether` passes.
