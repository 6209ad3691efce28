# An output is a conditional move

## The problem

Release 0.4.0 made a declared output behave as if its task still held its locks, and guarded its log against stamps. For that the mount inferred what was a lock, a look, a stamp and a
cut pipeline: 2,900 lines, and 900 words of the manual. The README still had seven entries about it. A counter that eight frames kept in a declared file failed seven of them. And the one check that
artists expect was missing: a second render that wrote nothing succeeded with the old frame.

No rule can have all three of these: outputs change only on success; a task's other changes show at once; nothing differs from a local disk. A machine that sees a stamp and then reads the output makes
the very calls that a viewer makes. [The earlier model](outputs-and-locks.md) listed "validate every version seen" as wrong in 110 of 436 scenarios, but it counted any difference from a local disk as wrong. We now give that up, in one stated way.

## The choice

An output is a private copy that is moved into place if the name still has what the task first saw. The rule costs about 450 lines.

| Question | Options | Chosen, and why |
| --- | --- | --- |
| What is a look? | Lookups, or listings too | Lookups. Python lists its folder at each start, so with listings no script could ever be found to ignore its output |
| Does a rewrite keep the file's number? | Keep it, as `>` does, or give a new one, as `mv` does | A new one. Another machine's edit is replayed on the file with its number, so an open transaction's pages would have gone into the task's database |
| When is an output a log? | Judged from the draft, or from the name's first open for appending | From the name. A log is then not declared at all as far as the rest of the mount knows, so the code for held logs could go |
| How does a log that is then rewritten tell its own lines from others' changes? | Add up sizes, or note each own save | Note the saves. Sizes missed another's rewrite of the same length, such as a counter's |
| How does a reader know that a version is a task's? | A pattern in the inode number, or a bit in the entry | The bit, from protocol 6. A pattern needs no new field, but some old random numbers would have it |
| What becomes of a queued job whose tasks share an output? | Keep it declared, or not | Undeclared. Declared, five of six overlapping frames failed after an upgrade |
| What clears an outdated mark? | Also the same command's success, as before, or only a fresh version | Only a fresh version. A retry that skipped its header and appended its tail cleared its own mark |

## What went wrong on the way

- **A database lost the task's row, with status 0.** Another machine had begun a transaction on the old version. Its journal was still private, so nothing had changed when the task ended. The journal then appeared, and the next reader
  rolled the new database back with it. A `mv` does the same on a local disk, but 0.4.0 had promised better, and a lock is a fact. So the commit tries a reader's lock on the old version if the task has looked for a journal.
- **`touch log`, and later `>> log`, counted the old lines.** The touch was a held draft, which hid others' appends. Publishing a touch at once would let a failed task accept an outdated output, and making it private would fail jobs that
  share a log. It now gives way to another's change.

## What it costs

- A workstation's `make` gets `EIO` once if it has read an old object, a task has replaced that, and `make` then rebuilds it in place without having read the new one. A second `make` succeeds. Counting only reads since the task began would spare most
  such cases, but needs the task's time in the entry and clocks that agree.
- A job that fails after changing a declared database and any other file leaves the database outdated, and a retry that edits it fails until somebody touches it.
- A blind write fails if another saved the name meanwhile, where the later write used to win.
- Each output costs one more lookup before the commit, and one before its mark. Neither has been timed.
