# `change` fails on a slow link

**Found by** the outside check of release 0.1.0.

**Symptom.** A batch whose files took over 30 s to send never succeeded.

**Cause.** The first files' receipts had expired by the commit. Renewing them sent small files again, which took as long.

**Fix.** A holder gives a new receipt for a sealed blob without being sent its bytes, and `change` renews its receipts
every 10 s while it sends the rest.

**Cost.** Each renewal writes the file's root chunk again on its holders.

**Test.** tests/file/slow_link_test.cc, and tests/system/test_poor_links.py.
