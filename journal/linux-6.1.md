# Linux 6.1 and systemd

Wick says that it needs Debian 12, but was developed on Linux 7.3, with no systemd. Debian's 6.1.0-61 was booted in QEMU 7.2, without KVM or a
network device, on a busy 32-core machine. A test there often took 20 s.

## The mount's and jobs' tests

73 files of system tests ran, most on `eab1873c` and 11 on `aedbaaf1`. At their first try, 716 tests passed, 27 were skipped wholly or in part, and 18 failed.
None of those lost data or gave an old or wrong answer, and Linux logged no warning.

To tell slowness from Linux 6.1, a failed test was run once more with the guest's clock at a third of its speed (`tsc_early_khz`), so that the machine seemed
three times as fast. The host's load differed too. That is a diagnosis, and does not count as a pass.

| Failed | Why | Shown by |
| --- | --- | --- |
| 5 | The guest had a read-only build, no `twin_file`, and the wrong host name | They passed once those were mended |
| 4, of a job's index of names | Probably the 50 ms after which a job starts without one | They passed with the slow clock |
| 1, of late replies | A lease ran out, so a lookup saw the *new* state while its change was held back | The same. On 7.3, pausing the servers for 0.35 s fails it three times of three |
| 5 | A time limit, or a signal that came before Python had its handler | They passed with the slow clock |
| 3 heavy ones: 16 jobs on one database, 66,000 symlinks, 300 frames | Their time limits | Two passed with the slow clock. The symlinks' then got `ENOSPC`, probably since three clusters shared a disk of 5 GB, so it has never passed there |

These differ on 6.1 itself, and their tests skip themselves. All were known.

| On 6.1 | Since it needs |
| --- | --- |
| A mapped tile's pages come singly, which costs time | 6.2 |
| A follower reads a writer's mapped stores only once they are written back | 6.6 |
| `RWF_NOAPPEND` is refused | 6.9 |
| The death of a writer that has only a mapping is not seen | 6.16 |

An earlier try had failed to start clusters on a busy host. `nice` did nothing, since QEMU had a session, and so a scheduling group, of its own: each of
its cores got a tenth of a real one until that group was given the priority.

## The package

The root was a minimal Debian 12, with systemd 252 as its first process. Three servers ran under copies of `wick.service`, each in a network namespace.

| Tried | Result |
| --- | --- |
| Installing 0.2.0, founding, joining, and upgrading the package by the changelog | Worked, with a job that 0.2.0 had queued |
| POV-Ray frames, `make` through `wick run`, a sealed tree, and both Python clients, as a plain user | Worked |
| The delegated cgroup, `--memory`, and killing the node | Worked |
| `wick-join.service` at boot with the servers 45 s late, with its folder kept, and with it wiped | Worked |
| Removing the package | Stopped the node, and kept its folder |
| `wick-mount@` with the servers late, and after a kill | [Failed for good](bugs/mount-unit-does-not-come-back.md), and was mended |

With the slow clock, the tests of `wick verify` passed too, with its faults. The long outside check has not run on 6.1, nor has a real suspend, and nothing was timed there.
