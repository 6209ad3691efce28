# A job with many dependants unseats every leader

**Found by** the outside check of release 0.1.0.

**Symptom.** When a job with very many dependent tasks failed, the groups on its server changed leader again and again.
Many waiting dependants also slowed the scheduler.

**Cause.** The run service went through them all in one turn of its loop, which outlasted its leases. Each new leader
repeated the work.

**Fix.** Work whose amount a user controls is cut into slices under a budget for each turn, and dependants are reviewed
in the background.

**Cost.** A cancellation reaches distant dependants a little later.

**Test.** `Extremes.*` and `Scale.ALongChainOfJobsSurvivesAChangeOfLeaderAndIsCancelledAtOnce`.
