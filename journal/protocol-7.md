# Protocol 7

Backups, shows, quotas, `wick changes` and turns on a link were written for protocol 6, which 0.5.0 was then released without. So each of their changes had to be found and gated afresh.
Two readers went through the difference from `852477c7` apart, and an outside test then upgraded that release's real programs.

Renumbering the new gates and `since` marks was the small part. These had hung on gates that 0.5.0 has open, or on none:

| Change | What it would have done | Now |
| --- | --- | --- |
| Five new fields that the directories' machine fills in | A command of 0.5.0 would replay to other bytes, and a member be outvoted | Directory format 6 |
| Fences in the removal of a file or snapshot | Old members would stop at an unknown field | `Gate::fenced_removals` |
| Nine frames, and a welcome's extra byte | 0.5.0 drops the whole packet | `kFirstVersionWithTurns` |
| `Join` had taken the number of `Trade` | Each side would misread the other | Number 4 |
| One grant for all of a show's members | An old processor checks no membership, so a member who was taken off kept the show in jobs | It is shown the member's own |
| `wick changes` over old history | A move would show as a save by the file's author | Such changes have no author, and `--since` says how far it is whole |

`wick du` had come to answer for large trees from the servers' totals, which count a file once for each name. That is a speed-up which changes a released answer, so it is deleted, and kept in `du-from-totals.patch`.
`wick du` of a large tree takes a walk again, and `wick quota` still gives the totals at once.

The build now speaks 6 and 7, so the leaders' code for protocol 5 has gone. That ends two bugs in which a processor of 0.4.0 served a revoked share, or failed new users' jobs.

`test_released.py` opens three clusters that `852477c7` wrote, with snapshots and grants. It also holds one at protocol 6, where a leader refuses any command with a field of 7, and uses the old features there.
