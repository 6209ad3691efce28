# A job reads a revoked file of a sealed tree

**Found by** a tester of release 0.3.0, first as one read in three runs.

**Symptom.** A job opened a cached sealed file after its revocation, while another process made Linux look the name up again: 15,208 reads in 4 s.

**Cause.** The shared connection sees no opens, so it refuses a revoked file by giving it the mode 0. A repeated lookup gave the full mode back, between Linux's
check of the attributes and its use of them.

**Fix.** A repeated lookup checks a doubted file, as a look at its attributes does. Remembering the last failed check was not enough: one open still got through,
because Linux discards a reply that a lookup has overtaken.

**Test.** `test_no_lookup_gives_a_revoked_file_its_permissions_back`.
