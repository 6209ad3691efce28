# `wick changes` missed a folder that was made again

**Found by** an outside test of the feed. After `rm -r renders; mkdir renders`, a follower waited for ever, and a listing lacked who had removed the old frames.

**Cause.** The feed bound itself to the directory that the path led to at the start.

**Fix.** Each reading first looks the path up again. Once it leads to another folder, and the old one's last changes have been given, the follower fails with `incomplete`.
A folder whose name has an earlier one in its history is read from its parent, which has both.

**Cost.** One lookup for each reading, usually from the cache.

**Test.** `test_a_folder_that_is_made_again_ends_a_follower_and_is_listed_with_the_earlier_one` in `test_changes.py`.
