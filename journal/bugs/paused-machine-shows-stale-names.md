# A paused virtual machine, or a suspend without the hook, shows stale names

**Found by** the outside check of release 0.1.0.

**Symptom.** For a moment after it goes on, the machine sees names as they were before the pause.

**Cause.** Leases and Linux's timeouts run on a clock that stops with the machine.

**Partly fixed.** Servers, services and jobs notice the lost time at the first packet from a server: see
[stopped clocks](../stopped-clocks.md). A workstation's mount cannot be made safe. Linux answers from its own cache
before any of Wick's code has run, and gives no warning of a pause. `wick-sleep pre` beforehand avoids it.

**Cost.** A job that may have read an outdated name ends as lost.

**Test.** `tests/run/stopped_clock_test.cc`. What is left for a workstation has a test there that is expected to fail.
