# Two machines edited one file, both closes succeeded, and one edit was lost

**Found by** the independent check of the mount and the independent check of clients' records.

**Symptom.** About one close in forty of two racing writers was confirmed and then went only into the history. A holder
that had lost its lock could likewise replace the next holder's file.

**Cause.** A pending version's condition was checked, but nothing kept it true until the release.

**Fix.** A conditional save loses to another's conditional pending version. One that somebody has asked about is checked
again at its next close. An append goes ahead after 1 s, so an edit that its writer has closed while a child still holds
the file can then only go into the history.

**Cost.** An edit fails while another machine has closed a copy of its own and keeps the file open.

**Test.** `tests/system/test_mount_saves.py`.
