# A paused virtual machine showed old names

**Found by** the outside check of release 0.1.0.

**Symptom.** After QEMU's `stop` and `cont`, a mount read an old version 4 times of 10.

**Cause.** The machine's clock stopped with it, so its leases seemed to last.

**Partly fixed.** Servers, services and jobs [notice the lost time](../stopped-clocks.md) in other machines' packets, before anything
leaves them. A workstation's mount stays open to it: Linux answers from its own cache of names, and the machine's state is
the same as if it had not paused. Only a request for every name in every path would close that, and only with a round trip to
the servers for each. `wick-sleep pre` before the pause avoids it, as it does for a suspend.

**Cost.** A job that may have read an old name ends as lost.

**Test.** `tests/run/stopped_clock_test.cc`. `AWorkstationShowsNoOldNameBeforeItsFirstPacket` shows the window in Wick's own
cache of names, and is expected to fail. Linux's cache would need a real virtual machine.
