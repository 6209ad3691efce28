# A folder's time changed after a rename had returned

**Found by** `test_folder_times.py` under load. Two machines gave a folder different times after a `mv`, in 33 of 400 tries on 0.5.0.

**Cause.** A rename between groups set the far folder's time when its name was held, and again when that step was finished. The caller is answered between the two.

**Fix.** From directory format 6 on, the time of the hold stays.

**Test.** `MovesAcrossGroups.AFoldersTimeStaysOnceTheMoveHasReturned`.
