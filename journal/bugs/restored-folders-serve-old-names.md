# Servers that are restored from backups serve old names

**Found by** the independent check of the project's records in release 0.3.0.

**Symptom.** With every server's whole folder put back on rebooted machines, the cluster served the old names and acknowledged changes until a witness called. One history then had to be given up.

**Cause.** All the evidence against an old disk had gone back with it.

**Fix.** [A copy of the files is recognised as one](../copies-and-breaks.md), and counts as old. So it catches up from the others, or waits for `wick recover`.

**Cost.** Data that is moved by copying to another machine or folder counts as old too. If that is done to most servers at once, or to one of three while another is down, they need `wick recover`. A stamp is renewed once a second.

**Test.** `tests/system/test_restored_folders.py`. A snapshot below the file system is still not seen: `test_it_serves_nothing_old_if_its_whole_machine_goes_back` in `tests/system/test_old_disks.py` is expected to fail.
