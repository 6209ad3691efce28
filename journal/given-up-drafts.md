# Drafts that are given up

Outside tests of the mount found seven faults with one cause. A draft that could not be published stayed on its inode for as long as anybody had that open, and each caller skipped it in its own way.
A lock succeeded and showed its bytes, a new file's lock was on a number that nobody else had, and a log's later lines went into it unseen. Its error was lost as soon as it did leave.

| Option | Outcome |
| --- | --- |
| Take the draft off in the step that gives it up, and delete the two states | Not built. That step is often a `write` or `fsync`, which holds the lock that dropping Linux's pages needs, so there is a state in between anyway. In an outage the stored version cannot be read. A writer would also see its own bytes vanish before any call had failed |
| Keep the states, and mend each caller | Not built. It is how the seven came about |
| One `revive`, at the next lock, lookup or append, with the error kept by handle | Chosen. It is the path by which an open file already moves to another machine's version |

Who keeps the error took more thought than the bytes.

- Giving it to every open handle for good would fail an idle SQLite connection's next commit, although it had seen the stored version under its lock. So a lock clears it for handles that wrote nothing.
- Letting an editor go on would put the second half of its work into the stored version. So it is refused, until it has been told and has locked that file again, as SQLite does before it plays its journal back.
- Stores name no handle. Refusing them while any old handle may map would stop every user of a WAL database after one had lost its lock. So only a lock takes a mapped draft off, and stores are refused until that very file is locked. At first a mapping's owner counted as having written nothing, and a test of the change
  showed that a lock on any other file then cleared its error.
- An `O_TRUNC` first counted as an edit, so one killed waiter for a pid file left the next holder unable to write. Merely forgiving it would let that holder write over the old bytes, so its lock empties the file again.
- The first guess was to tie a failed save to the version's number. But `chmod` often comes between a temporary file's close and its rename, so it is tied to the bytes.

A rename of the folder around such a file is not refused, nor is one on another machine.
