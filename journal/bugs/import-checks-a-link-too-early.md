# An import in place failed on a link to a sibling

**Found by** the independent check of the operator's tools.

**Symptom.** With `latest` a `wick ln` link to `v2`, restoring their parent said that `./latest/scene` was missing and exited with 1,
though all was restored. A tar hard link behind a link failed with "lacks the right 'w'" even if the bytes were the same.

**Cause.** [The fix that keeps an import out of links](import-writes-through-a-link.md) compared each name as the stream reached it,
before `v2` had been restored. Hard links were not compared at all, but always made.

**Fix.** For every name that it may not change, of any type, the importer notes what the archive has, with a hash of the bytes. It
checks them all at the end. Only the original of a hard link that has to be made is checked at once, since its bytes are needed then.

Writing through links that stay inside the target was rejected: one that has been changed since the backup would mix two trees.

**Cost.** Such files are hashed twice, and each such name takes a few hundred bytes of memory until the end.

**Test.** `test_a_link_to_a_sibling_is_checked_after_the_sibling_is_restored` and `test_a_hard_link_behind_a_link_is_compared` in
`tests/system/test_backup.py`.
