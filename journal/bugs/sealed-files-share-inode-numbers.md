# Files in sealed trees and snapshots shared inode numbers

**Found by** an outside test of backups, in a random tree. `cp -aL` then copied one file's bytes for another's, with status 0.

**Cause.** Such a file's number is a hash of its name, seeded with its directory's number. For up to three bytes XXH3 only adds the seed to them, so `001` in one folder met `002` in the next.

**Fix.** The directory's number is hashed first, in `hash_of_name`. The two other places with that form use it too: a restore's choice of a hard link's first name, and a mount's memory of old reads.

**Test.** `test_its_files_have_inode_numbers_of_their_own` in `test_sealed_trees.py`.
