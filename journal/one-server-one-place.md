# Which machine a server is on, and whether it runs twice

## The problem

Two known losses came from how a server knew itself. Its machine was its host name, which changes and which containers hide, so both
copies of a file could be on one machine. And a copy of a server at the original's very address could not call the original, so both ran,
and the copy took files that vanished with it. Tests that were expected to fail showed each.

## The machine

| Option | Result |
| --- | --- |
| The host name, looked at each second | Wrong in containers, and for two machines called `localhost` |
| `/etc/machine-id` | Not tried: images that are cloned share it, and containers have their own |
| **The kernel's `boot_id`** | All six tests pass, and the watcher of the host name is gone |

The id is new at each boot. So after a reboot, a server that has started counts apart from its neighbour that has not, but that one takes
no copies until it starts and announces the same id. A runtime that fakes `boot_id`, as systemd-nspawn does, makes a container look
like a virtual machine.

## Two runs at one address

The plan was a random id for each run, with each peer hearing only one run and telling a displaced one to stop. It was dropped on paper,
for two reasons:

- A late packet of a dead run looks like a newcomer to a peer that never heard it, and would stop its sound successor.
- On a real network the copy takes the address with its first ARP request, and the original then hears nothing for up to 50 s. "Still
  heard" would need that long a wait at *every* restart with an old or blank disk.

A run's *place*, which is its kernel and network namespace, answers both. One place can bind an address only once, so a restart there
proves that the last run has ended. Only a server at the same address, in another place, and behind what the peers last heard, has anything
to wait for. The peers decide nothing: they say where they last heard the receiver, and the receiver waits or stops.

**Cost.** About 50 bytes in each envelope. A server whose machine reboots with a blank or old disk, within a minute of its last packet,
waits for the rest of that minute.

**What it cannot tell.** A copy that runs for a minute while no server hears the original is the server, with an old disk. A virtual machine
that is cloned with its memory has the original's place.

**Tests.** `tests/system/test_twins.py`. The test that was expected to fail ran the two with no other server, where neither can hear
of the other. It is replaced by one with the cluster running and saving files, which also checks that the copy stores none.
