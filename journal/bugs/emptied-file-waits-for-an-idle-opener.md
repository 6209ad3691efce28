# An emptied file kept its old bytes while another program had it open

**Found by** the independent check of [the rule for drafts and names](../drafts-and-names.md).

**Symptom.** After `: > f` or `cp /dev/null f`, other machines read the old bytes until an idle program had closed the file too.

**Cause.** A handle's release published its lone truncation, but never one by `O_TRUNC`, nor one that met another's unsaved writes. `O_TRUNC` was left out because the
program might open the file again before it closed the first descriptor, and the mount decided at the truncation.

**Fix.** The mount decides at the release, for both kinds. The truncation waits only if its own process has opened the file twice, or a descendant has opened it since, and has it still.
Emptying leaves nothing of others' unsaved writes, so those do not hold it back.

**Cost.** A commit at that release, and a look in `/proc` if the process has opened the file twice.

**Test.** `test_so_does_emptying_it_by_an_open` in `tests/system/open_files.py`, on a workstation and in a job.
