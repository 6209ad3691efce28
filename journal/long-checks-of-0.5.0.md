# The long checks of 0.5.0

All ran on one 32-core virtual machine with Linux 7.3, beside builds and other tests, at a load average of 40 to 330. Except at 1,012 nodes, up to five of them shared ten cores. The host stole 0 to 1% unless a figure is given.
In the median second of a long run under that load, the worst server waited for a core for 61 to 74% of the time. So a missed time says little about a quiet machine, and a pass says more.

No breach was traced to lost data or a wrong answer. Two bugs of the product and four of the check were found, and several failures were not traced.

## The short form

This is `system.promises`, with the two crews that it has on 32 cores.

| Code | Result |
| --- | --- |
| `90f9c263` | Passed |
| `90f9c263` | 10 breaches. Two were [the check's job](bugs/the-checks-job-ignored-a-failed-open.md), and one [its tidying](bugs/the-check-and-a-late-snapshot.md). Two [snapshots](bugs/snapshots-on-a-slow-cluster.md) and two batches used up their 8 s. Three moves took 5.4 to 6.0 s |
| `fc8716a7` | A snapshot used up its 8 s, and a job reached the moved servers in 6.2 s |
| In the whole suite, on all cores | The tidying again, and nothing else |
| `07702b3d`, with those three fixes | 7 calls used up their 8 s, one of them a snapshot. All fell in two minutes in which five checks shared the ten cores, and a plain save took 0.6 s at the median |

Two more runs were stopped early to free the cores. The missed times are put down to starvation, since a plain save took 0.2 s or more at the median in the two runs where that was measured, against 0.05 s in the whole suite. That was not shown by a control.
**So the test can still fail on a machine that is as busy as this one.**

To try the rules themselves, a copy of the clients turned 1% of their calls into "outcome unknown", before or after making them, and left half of their trees untidied. Two such runs, of 31,702 operations under 53 faults, had no breach,
and their backups were whole. They missed the late snapshot, since no call took effect *after* its failure. An earlier try failed on its own set-up.

## The long form

| Servers | Code | Faults | Operations | Result |
| --- | --- | --- | --- | --- |
| 5, with 2 further disks each | `591cb894` | 50, which is all | 223,924 | No breach |
| 3 | `90f9c263` | 4 | 25,562 | [The duels fenced every client](bugs/the-duels-fenced-the-check.md). Then **stuck**, waiting for third copies |
| 3 | `90f9c263` | 34 | 137,044 | **Stuck** on an old disk. One save failed meanwhile, with "a server takes no files until the others have admitted it", which was not traced |
| 3 | `fc8716a7` | 30 | 197,770 | **Stuck** in the same way. A snapshot used up its 8 s |
| 3 | `70d7284a`, with the snapshots' fix | 19 | Not judged | The check crashed: a client destroyed a job that it was about to resume. It now passes over such a job |
| 3, with `--hold 2` | `07702b3d` | 38, and then it was stopped | 276,554 | No breach in those. Third copies were overdue during the 39th, which the record lacks, so nothing could excuse them |

**So no run on three servers reached its end,** though a run of only four faults passed with both endings. The two that stuck on an old disk also listed overdue third copies, since only two servers worked, and reads of the last 4 s whose writes were not yet in the record.

**The old disk** is an open bug. A server starts on a copy from before a recovery, and both other servers have been replaced since. `Eras::hear` takes news of a recovery only from a server in its roster, so this one waits for ever
for servers that have gone. The others go on, and moving its `data/replica` away mends it. `tests/system/test_outlived_disks.py` stages that; without the recovery, the server catches up. The rule keeps a given-up history from stopping the
real one, so it was not changed just before a release. **Until it is, `--long` on three servers will often stick, and so will `make release`.**

**The third copies were not traced.** After a delay, a retirement, one full disk and the duels, `files_short_of_third_copy` did not reach 0 in 180 s on an idle cluster. It may have been unknown, and not above 0.
Four runs of those faults then waited for it over 20 times, and it always came. A run that sticks now saves `status.json` and `counters.json`.

## 1,012 nodes

    check.py FOLDER --long --servers 12 --processors 700 --workstations 300 --disks 1 --hold 6 --seed 3 --seconds 420 --peak 90

It ran on `0a04ce73`, on all cores, at a load of 83 to 153, with 2.9% stolen and 12% idle. **It was stopped before its end,** so there was no rekey, going back, backup or `fsck`. The 18th fault paused a great many nodes, and was still
proving that with one `ss` for each after about 200 s. That fault is not in the record, so the 2,163 breaches after it began say nothing. The judge's rules were applied to the rest: 17 faults, 319,072 operations, and three peaks.

| Peak | Jobs right; failed | Calls right; failed |
| --- | --- | --- |
| 1 | 3,000; 0 | 5,397,546; 0 |
| 2, with a power cut to all servers | 2,991; 9 | 4,362,904; 1,036,677 |
| 3 | 3,000; 0 | 5,393,726; 0 |

There were 43 breaches, all of `excuses`. The 25 that were read are of two kinds, both in the second peak.

- **62,435 calls were held back in the 5 s before the power cut,** a quarter of all, for no known cause. The last fault, which duplicated packets, had ended 33 s before, and status had not been whole since. The check's own clients did as much as ever, and no server logged anything.
- 58 calls failed up to 1 s later than the power cut excuses.

The six failures of the pool's service in 0.4.0's run did not come again, although the same fault met the first peak. Their cause is still not known.

## Upgrades and old releases

`upgrade.py` stops the cluster, so `rolling.py` was written. 0.4.0's own check loads three servers with its clients and mounts, and judges. Two servers go over to this release, then the third, then two of three processors. After each of those stages
come a crash, a partition, a pause, loss and a power cut. The workstations and mounts stay at 0.4.0. The processors are restarted without a drain.

| Code | Steps and faults | Operations | Breaches |
| --- | --- | --- | --- |
| `90f9c263` | 20 | 46,511 | None |
| `70d7284a`, after the kernel's flow control had changed | 20 | 27,855 | None |

`test_released.py` has data of all four releases, stopped and killed. On `fc8716a7` 15 of its tests passed, and one is a known failure. No old release but 0.4.0 was built.

Each release's own `test_manual.py` ran against the programs of `90f9c263`. Of 27 tests, 25 passed, and with them every example that those tests run. The two others find `--give-up-on` in the manuals of 0.1.0 and 0.2.0. The changelog has its step.

## Linux 6.1

Debian's 6.1.0-61 ran in QEMU 7.2 with no KVM or network, on three emulated cores, [as before](linux-6.1.md). A test took 5 to 55 s, so **this is a sample,** of `591cb894` and `fc8716a7`.

| Files | Passed | Failed |
| --- | --- | --- |
| `mount_rules`, `mount_posix`, `desk_index`, `jobs`, `job_account`, `job_surroundings`, `given_pages` | 118 | |
| `sandbox` | 22 | 7, since the guest had no `/srv`. Two were skipped |
| `kept_names` | 16 | 1, which could not stage its case |
| `offered_streams`, and the start of `offered_pages` | 5 | 3, whose messages were not read |
| With the clock at a third of its speed: those 11 failures | All | |
| With that clock: the starts of `mount_locks`, `mount_links` and `mount_writers` | 65 | 1, of a job's close in an outage. Alone and with the true clock it failed too. No close went behind the job in three tries, so its case was never staged, and each close failed loudly as it then should. Slowness and 6.1 were not told apart |

A pass with the slow clock is a diagnosis: it shows that 6.1 has what the test needs. `filled_tiles` skips itself there. The mount's and jobs' other files did not run. Two earlier boots got too little of the cores: one started no cluster, and
one was stopped after a single test had failed, which passed here.

## A clean clone, and the package

`make demo` and `make package` passed in a fresh clone of `08213eee`, with a warm compiler cache and the Debian packages installed already. The `.deb` was installed in a minimal Debian 12 with systemd, on 6.1.

| Tried, as plain users | Result |
| --- | --- |
| Founding, joining, and a processor under `wick.service` | Worked |
| `wick-desk@ann`, then two POV-Ray frames and a compile from `/wick`, and the Python client | Worked |
| SIGKILL to the mount, and to the whole unit | It came back each time, with one mount |
| Unmounting by hand; stopping the unit with a shell inside | It stayed away; it unmounted in 6 s |
| Starting it with the servers down | `systemctl start` failed, and the mount came once they were up |
| Handing the desk to another user | Worked, and the first could not read it |

The wheel was built, but only `test_package.py` installs it.
