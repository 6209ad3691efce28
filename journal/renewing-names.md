# Keeping a workstation's names in Linux

**The problem.** Linux may keep a name for at most 0.16 s, so each `git status` crosses FUSE for every file. For 2,361 files in 120 folders it made 3,120 requests.
A profile of the mount put most of its time in waking the callers and being woken, and a tenth in the lookups.

| Option | Verdict |
| --- | --- |
| Long timeouts, with notices | A mount whose process is stopped would show old names until it runs again |
| The same, with a second process that sends `FUSE_NOTIFY_INC_EPOCH` when the lease ends | That process can be frozen too. It needs Linux 6.16, and every idle workstation would have to renew its leases and be waited for |
| Longer leases | Each failover, and each change beside a dead workstation, would take that long |
| Long timeouts for names, and short ones for their folders' attributes, with `default_permissions` | Sound, and one request for each folder. But [it makes `access` wrong](late-replies.md#when-the-hold-ends) |
| **Renew the names in bulk, just ahead of a scan** (chosen) | It changes no rule of freshness |

Only the last was built. It takes the requests from 3,120 to 1,290. On a very busy 32-core machine, `bench/mount/rescan.py` gave 156, 163 and 157 ms without it,
and 133, 109 and 112 with it, in turns. The local disk took 16 to 32 ms, so the aim of twice that is missed by far.

What is left is four requests for each folder that git lists, three for each that a helper does, the lookups that race the helper, and the commits of git's lock file.

**The scan now waits for its helper,** for up to 50 ms. At first it ran on, and raced the helper for the same names. The helper also outlived the scan, so 4 of 12
unmounts just after one found the mount busy. Now none of 12 did. For 2,269 files, lookups fell from 308 to about 140 and all requests from 1,200 to 1,000.

| Another option | Verdict |
| --- | --- |
| Long timeouts for files, and short ones for their folders' names | A path from an `O_PATH` descriptor passes no folder's name, and the mount is not told of such a descriptor |
| `FOPEN_CACHE_DIR`, which would halve a listing's requests | Linux answers `rewinddir` from that cache without asking, so a stopped mount would show old names |
