# A folder was moved into place although a file in it had not been saved

**Found by** an outside test of the rule that such a file cannot itself be renamed.

**Symptom.** `tool > temporary/frame; mv temporary result` succeeded on full disks, with an empty or missing frame, since shells ignore a failed `close`.

**Cause.** The mount kept the error by the file's serial, and checked it only when that file was the rename's source.

**Fix.** It keeps the file's place too, and a folder's rename checks each such file below it. A new file that was never saved has no name that could be removed to clear the error, so it fails one rename only.

At first such a new file was kept by its serial too. An outside test showed that a retry, which has another serial, did not clear it: `echo new > t/f.tmp && mv t/f.tmp t/f && mv t result` failed with the old error. It is now kept by its place, and any save there clears it.

**Cost.** A lookup for each such file. No folder above it can be renamed on that mount until the file is saved or removed.

**Still open.** Another machine does not know of the failure. The servers may be the very thing that was away.

**Tests.** `test_nor_is_its_folder` and the next two in `tests/system/test_mount_given_up_drafts.py`.
