# The index was stale in another time namespace

**Found** by an outside test of 0.5.0's fast paths. A workstation's program whose boot clock was 60 s behind got a file's old size 5 s after its change.

**Cause.** The library judged the mount's leases by the caller's own `CLOCK_BOOTTIME`.

**Fix.** The index says at what real time the node's boot clock was 0, and each answer compares that with the caller's clocks. A lag shortens the lease, and from 20 ms on the call goes to the mount.
Comparing `/proc/self/ns/time` once would have missed a process that forks into another namespace, or is restored in one.

**Cost.** One more reading of a clock for each answer. After the real clock is set, the index rests until the next renewal.

**Test.** `test_a_program_whose_boot_clock_is_behind_takes_no_old_answer`, in `tests/system/test_desk_index.py`.
