# A server that was moved to another server's machine still counted as a machine of its own

**Found by** the independent check of the core, which put a broken machine's folder on another server's machine.

**Symptom.** 5 of 40 files had both copies on that one machine and stayed so, while `wick status` showed none short.

**Cause.** A server's machine was its host name on the day that it joined. Only its address was announced at each start.

**Fix.** A machine is its kernel's `boot_id`, which a server announces at each start. See [the design](../one-server-one-place.md).

**Test.** `tests/system/test_shared_machines.py`.

**Wrong guesses.** Three fixes kept the host name. Taking it at every start made two machines of one that was renamed while one of its
servers ran. Letting servers that shared a name keep it made one machine of two that both booted as `localhost`. Looking at the name each
second left a gap of a second, or until a restart in a container with a name of its own.
