# `backup restore` parted a job's hard links

**Found by** a trial of the fix for outdated marks.

**Symptom.** Of four files that a job had written and linked at once, three came back as two files each.

**Cause.** Such a job sends both names as saves, so they are two objects in one link set. The restore took only names of one object for one file, as `export` and rollbacks once did.

**Fix.** Names are one file if they have the same link set and bytes.

**Cost.** None.

**Test.** `tests/system/test_backup_trust.py`.
