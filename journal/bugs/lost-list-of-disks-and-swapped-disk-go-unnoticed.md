# A lost list of disks, and a swapped disk, went unnoticed

**Found by** the independent check of the disks in release 0.3.0.

**Symptom.** A server that started without its `disks.toml` said nothing, and fetched all its files into its data folder. `wick
disk add` just after a swap returned before the new disk was in use.

**Cause.** A missing list meant the default one. The command took the old disk's `working` for the new one's.

**Fix.** A server that has indexes of further disks does not start without its list. The command waits for the id in the new
disk's label.

**Cost.** None.

**Test.** `test_disk_lists.py`.
