# A service on the pool stayed behind one cut link

**Found by** the independent check of release 0.3.0.

**Symptom.** A processor lost its link to the leader of `locate`. Its service could not renew its port and refused every call, but showed as running. Cut off from a name group's leader, a processor
kept taking tasks, which failed.

**Cause.** The run service judged a processor only by its own link to it.

**Fix.** A processor says when a leader is silent that another server still follows. It then counts as silent, so its services move and it gets no new tasks.

**What stays.** Only a call shows the cut, so the tasks that meet it first may fail. A service outside the pool cannot be moved, and stays down. Detours for clients would mend both, but a server that passes
a client's packets on hides the address by which fleets are admitted and ports are registered. They were [built later](cut-link-hides-a-leader.md).

**Cost.** If every processor loses one leader that the other servers still hear, no task starts.

**Test.** `tests/run/cut_links_test.cc`.
