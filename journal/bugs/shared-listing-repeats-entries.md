# A Python listing that threads shared repeated names

**Found by** the independent check of the clients.

**Symptom.** Four threads got about 33,000 entries from a directory of 10,000.

**Cause.** Each thread that fetched the next page installed it, although another had done so while it was without the GIL.

**Fix.** A page is installed only if the one before it is still the current one.

**Cost.** None.

**Test.** `test_threads_that_share_a_listing_get_each_name_once` in `tests/system/test_python_sharing.py`.
