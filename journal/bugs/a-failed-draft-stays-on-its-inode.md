# A failed draft stays on its inode

Outside tests of outages, full disks, kills and lost locks found these on a workstation.

| How it showed | Cause | Fix |
| --- | --- | --- |
| An idle SQLite connection read half of a failed commit, and its journal then destroyed 1,000 committed rows | A lock did not update a `failed` draft, and said nothing | A lock revives it, or fails |
| Descriptors showed a killed writer's half for good | Only the locked file itself was started over | Every lock and lookup revives it |
| A new lock file had two holders | A dead or held draft was locked under its own random number | It is named first, or the lock fails. The first fix also published a closed, held half for a reader's lock, so that stays held under a shared lock. Sparing it under an exclusive one too let in a second holder |
| A daemon's lines went nowhere, and its `fsync` succeeded | A lost lock's close gave up the shared draft, which went on taking writes, and the next lock cleared the error | That close spares others' lines. Such a draft refuses writes, its log is revived, and each handle keeps the error |
| `tool > t && mv t result` emptied `result` | The save failed as the tool exited, and the name showed its older version | The file cannot be renamed or linked until it is saved |
| A child's close on full disks ended its parent's log | Only an outage was outlasted there | Any passing error is, unless a writer is told of it |
| So did another program's `sync`, or a child that printed to `> log 2>&1` | Whoever heard the error counted as the log's writer | Only an appender or its opener's last close does |
| An unmount in an outage dropped drafts | The local copy came only after the history had refused | It is written before any wait, and removed afterwards. At first it had all of a large file, for each failed edit |

[The design](../given-up-drafts.md) has the options. It costs a set of handles for each draft, and local disk while the servers are away or full.

The tests are `GivenUpDrafts` in the simulator, and `test_mount_given_up_drafts`.
