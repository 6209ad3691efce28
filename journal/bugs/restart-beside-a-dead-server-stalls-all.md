# With three servers, restarting one while another is down stalls every group

**Found by** the outside check of release 0.1.0.

**Symptom.** Nothing is served until the third server returns, or is given up.

**Cause.** A restarted member asks a majority of the others, which is both.

**Why it is open.** From its disk and one peer's word, no rule is both safe and live. A and B see the same if C is dead
and B's disk is current, as if B and C committed while A was cut off and B's disk is a copy. A flag for a clean stop, a
counter in the folder and file times are all copied with a snapshot. Dropping a silent voter would stall the majority
whenever a partition changed sides.

What could work is a record of the log's end in memory that outlives the process, such as a file under `/run`, advanced
before each acknowledgement. It would cover a restart but not a reboot, and would add a second rule of recovery with
smaller quorums, which the model does not cover. It was not built, since a mistake there loses data and the stall does
not. Five servers do not have the stall.

**Cost.** Availability, with two faults among three servers.

**Test.** `test_one_restarts_beside_a_dead_one` in `tests/system/test_known_stalls.py`, expected to fail.
