# Two machines edited one file, both closes succeeded, and one edit was lost

**Found by** the independent check of the mount and the independent check of clients' records.

**Symptom.** About one close in forty of two racing writers was confirmed and then went only into the history. A holder
that had lost its lock could likewise replace the next holder's file.

**Cause.** A pending version's condition was checked, but nothing kept it true until the release.

**Fix.** A conditional save loses to another's conditional pending version. One that somebody has asked about is checked
again at its next close. An append goes ahead after 1 s. At first an edit that its writer had closed, while a child
still held the file, then went only into the history, as it did after a rename or a link. Now the servers name that edit
before any change that builds on the entry. Naming it at any recall was rejected, since a mere reader would then publish it.

**Cost.** An edit fails while another machine has closed a copy of its own and keeps the file open. A change that
names such an edit takes one more commit.

**Test.** `tests/system/test_mount_saves.py`.
