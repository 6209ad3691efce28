# Repairs waited for every group and every disk

**Found by** reading the audit.

**Symptom.** A server that had lost a disk fetched nothing while another of its disks rebuilt an index, or while any name group had no leader. Files stayed short of a copy for that long.

**Cause.** One survey found both what to erase and what to fetch, and erasing needs them all. Mending also waited to hear that no shelf had a sound chunk.

**Fix.** After 15 s with no whole survey, the server fetches what the groups that answer list and its open shelves lack. Mending looks only at open shelves. Third copies do not give way while a shelf is unchecked,
since none could be erased, and each round would have given up more.

**Wrong guess.** The fetching first kept to the room for third copies. A shelf has none until its first survey.

**Cost.** While one disk is out of use and another rebuilds, the second one's files are fetched too, until the best disk is three quarters full. The next survey erases the doubles.

**Test.** `Room.ALostDisksCopiesAreFetchedWhileAnotherRebuildsItsIndex` and `Copies.ALostOneIsFetchedAgainWhileAnotherGroupIsDown`. The rule for giving way has none of its own.
