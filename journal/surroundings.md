# A job's surroundings

**The problem.** Commands that were run on a workstation and on the pool differed, three of them with status 0:

| In a job | Because |
| --- | --- |
| `git diff-index` called 20 of 20 untouched files changed | The index records the owner, and a job was user 1000 |
| Blender ignored a driver, and left a cube where it was | Its preferences were in a home folder that the job could read, but `HOME` was `/tmp` |
| A sub-make ran 12 commands at once on one core | The job server was taken out of `MAKEFLAGS`, and its `-j200` left in |
| Java was killed under `--memory 512M`, holding 16 MiB | It sized its heap by the machine |
| A program could not open 1,500 files | The launcher was forked before the node raised its limit of 1,024 |

None of the losers below was built.

**The user.** A spare sandbox makes its user namespace in advance, and now writes the map when its job comes. The mount still shows the processor's account, and Linux translates that.
Showing another owner in the mount alone would make `git` refuse the checkout as somebody else's. The owner is that of the submitter's mount, and not the submitting process's, which `sudo` and `newgrp` change.

Root's job is then user 0 of its namespace, which would get every capability there at `exec`. `SECBIT_NOROOT` prevents that. But `tar` and `cp -a`, as user 0, count a refused `chown` as a failure, and no other
user exists to give a file to. So the preloaded library turns that one error into success. A seccomp filter would cover static programs too, but would also hide a missing file.

**The home.** A variable that names a folder is kept if the job can see that folder. A local symlink on the way is shown as a mount, and not resolved, since `PATH` and programs' settings spell the home that way too. A private home stays `/tmp`, which scripts already rely on, and the job now owns it. `/etc/passwd` has the same home, since Java looks only there.

**The size of the machine.**

| Way | Verdict |
| --- | --- |
| Variables such as `OMP_NUM_THREADS` and `JAVA_TOOL_OPTIONS` | A rule for each program |
| A made-up `/sys/fs/cgroup` | Java wants it in the table of mounts too, and Python and `sort` never look there |
| Live files, served as lxcfs does | A call to the node for each read, only to make the free memory fall |
| **Fixed files over `/proc/meminfo`, `/proc/cpuinfo` and the list of online cores, and `sysconf` and `sysinfo` in the preloaded library** | Chosen. The count of *possible* cores stays, since allocators index their tables by a core's number |

**The limits.** Six are passed on. Those on processes, pending signals and locked memory follow from the size of a machine, so passing them on would put a remark in nearly every report.

**The end of a log** is added when the attempt ends. A log is read by offset, and saved in pieces as it grows, so an end that moved would need a new format. The cost is that a lost processor takes a cut log's end with it.
