# Files stayed lost when the right disks came back after old ones

**Found by** the independent check of the disks in release 0.3.0.

**Symptom.** The servers ran once on snapshots of their further disks. With the right disks back, small files that had been saved
just after the snapshots gave `corrupt`.

**Cause.** The index that was rebuilt from a snapshot counted the zeros at a volume's end as read, and the right disk had records
there. Such an index also erases the lines of a destroyed version, whose chunks a newer version on the right disk has borrowed.

**Fix.** Replay counts a volume as indexed only to the end of its last record. A blob that is incomplete after a replay, or that
no other server can make whole, is searched for in the volumes. That also mends an index of 0.3.0. Nothing is compacted while part
of a volume cannot be read and files are missing, so the search finds erased lines' chunks after such a gap too.

**Cost.** Each start reads up to 512 KiB again for each earlier run. A file that is really lost costs one search of the volumes
for each start.

**Test.** `ColdCopies.TheRightDisksAfterOldOnesHaveEverySmallFile` and `TheRightDisksAfterOldOnesHaveWhatAnErasedVersionHadLent`.
