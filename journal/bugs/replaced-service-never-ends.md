# A replaced service does not end while its successor is busy

**Found by** the independent check of the core and its clients.

**Symptom.** If both ran on one processor, the older job kept its cores for as long as the newer had any call in progress.

**Cause.** It waited for the replies that the port owed, and not for its own.

**Fix.** A listener counts only the calls that it took.

**Cost.** None.

**Test.** `test_a_replaced_instance_ends_although_its_successor_is_busy` in `tests/system/test_pool_services.py`.
