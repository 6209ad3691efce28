# With three servers, restarting one while another is down stalls every group

**Found by** the outside check of release 0.1.0.

**Symptom.** Nothing is served until the third server returns, or is given up.

**Cause.** A restarted member asks a majority of the others, which is both.

**Why a power cut still does.** From its disk and one peer's word, no rule is both safe and live. A and B see the same if C is dead
and B's disk is current, as if B and C committed while A was cut off and B's disk is a copy. A flag for a clean stop, a
counter in the folder and file times are all copied with a snapshot. Dropping a silent voter would stall the majority
whenever a partition changed sides.

**Fix.** [A baton](../batons.md), kept apart from the disk, vouches for it after a crash, a restart or an orderly reboot.

Five servers stall after a power cut if one is dead and another is blank. The four cannot rule out that a change is on the dead one, the
blank one, and a third whose disk is an unrecognised snapshot.

**Cost.** Availability, with two faults among three servers, or three among five.

**Test.** `tests/system/test_batons.py`. For power cuts, `ThreeServers` and `FiveServers` in `tests/system/test_known_stalls.py`, expected to fail.
