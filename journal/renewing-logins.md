# Replacing a login without ending its jobs

A leaked login could only be removed or revoked, and both killed every job that its user had queued, perhaps days of rendering. The jobs held
the login's own passes, which are bit for bit the thief's. None of these options was measured.

| Option | Verdict |
| --- | --- |
| Put the new passes into every job | Running attempts have handed theirs to mounts, uploads and locks |
| Accept the old passes only from processors | Each of a dozen checks would need to know who asks, and the locate group's calls show no caller |
| One fixed pass for all an account's jobs | Revoking a run pass would no longer end a thief's jobs |
| A generation for jobs, kept in the account | The run service would have to read it at each submission |
| **A job pass is a keyed hash of the login's pass** | Chosen. It needs no call, and the locate group knows which generations were replaced and which revoked |

It costs two hashes for each submission, and one more cached verdict for each user at the run service and the file servers.

Two traps: the standard `restrict` mints from the present generation, so it would have turned a job pass into the new login's. And only the
pass that a submission shows has been verified, so any other file pass in its descriptor is left as it is.
