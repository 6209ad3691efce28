# What programs do just after a close

## The problem

Only `tar` and `cp -r` had been tuned on a workstation. We ran twenty other commands at a round trip of 10 ms under `strace -T`, so that each call's
time gave its round trips, however busy the machine. A commit takes two. Most of the waiting was not for anything that had to be durable:

- A rename, link, removal or `utimes` after a close first waited for the commit that names the pending version.
- A machine asked the servers about its own work: a folder's time, a new folder's names, and whether it may read the file that it had just saved.
- Removing one of two hard links read the count, and then made a second commit to settle the other name.
- A `chmod` to the present mode was a commit.

## The options

| Option | Verdict |
| --- | --- |
| Name the file at its close, if `/proc` shows no other descriptor | It would also halve the commits. But a descriptor that has been sent over a socket cannot be seen, so others could read half a file. Not built |
| Send the next change without waiting for the naming | The leader plans a change from the applied state, so it would wait there instead. Not built |
| **Hold the naming back, and let the next change carry it** | Chosen. The wait is taken only while programs are seen to do that, so `tar` and a lone save are as before |
| Prefetch the answers after each change | A second call for each file, and it can only start when the commit ends |
| **Lease them in the change's reply** | Chosen |

## What each change gains

Round trips for each small file, or each edit:

| | Before | The shared commit | The lease in the reply | The pair of links | The idle `chmod` | After |
| --- | --- | --- | --- | --- | --- | --- |
| `rsync -a` | 11 | 2 | 1 | | | 8 |
| `unzip` | 7 | 2 | 1 | | | 4 |
| Python's `copytree` | 8 | 2 | | | 2 | 4 |
| `sed -i` | 6 | 2 | | | | 4 |
| `git add`, with a new folder for the object | 17 | 3 | 1 | 4 | | 9 |
| `echo >> log` | 3 | | 1 | | | 2 |
| A transaction of SQLite | 10 | | 2 | | | 8 |

Nearly all that is left is one commit for each call that changes something.

## Wrong guesses

We took a waiting draft to be what the name would become. Four existing tests disagreed: the naming keeps another machine's mode and inode number, and two
saves can pass each other with no recall. So only a new name's draft waits, and the servers vouch that it is alone.

The wait also widened an old race. `cp -a` sets a folder's time after closing its last file, and a naming that came later set it again.
