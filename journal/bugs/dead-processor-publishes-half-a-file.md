# A processor's death replaced a good file with half of a job's

**Found by** the independent check of the mount.

**Symptom.** `{ cat part1; slow; cat part2; } > scene` left the first part.

**Cause.** The servers named a silent holder's pending version, as they must for a workstation.

**Fix.** An isolated job tells nobody of a close before the file is named, so its pending versions lapse instead.

**Cost.** A new field in the stored claim.

**Test.** `tests/system/test_mount_saves.py`.
