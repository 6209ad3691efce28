# Room was judged by the sum of a server's disks

**Found by** the independent check of the disks in release 0.3.0.

**Symptom.** Third copies kept a save off disks that were 70% full. A third copy that fitted no disk was fetched every 2 s for
ever. `wick disk retire` waited for ever for one. Disks on one file system showed its room several times.

**Cause.** A file lies whole on one disk, but giving way and placement went by the sum. Only a departing server could drop a copy
that fitted nowhere.

**Fix.** A save that fits no disk says what it needs on each, and third copies give way on the nearest. Servers report the room
for third copies on their best disk, and one that refuses a copy after all is asked less and less. A copy of three that leaves a
disk is dropped if it fits nowhere. Each file system counts once.

**Still open.** A save that is larger than every disk first waits for young third copies to give way. Refusing it once a holder had been
sent a disk's worth did not help, since the disk fills before that. The writer would have to say how large the file will be.

**Cost.** None.

**Test.** `Room.ThirdCopiesGiveWayToASaveThatFitsNoSingleDisk`, `AThirdCopyThatFitsNoSingleDiskIsNotFetched`,
`ARetiringDiskGivesUpAThirdCopyThatFitsNowhere` and `ASaveThatIsLargerThanEveryDiskIsRefusedAtOnce`, which is expected to fail; `test_disk_lists.py`.
